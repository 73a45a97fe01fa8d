# A node that was frozen while its etcd was lost joins the new cluster, and takes a recovered stream's records

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_returning_nodes.py::test_a_node_of_a_lost_cluster_takes_no_records_of_a_recovered_stream`

**How it showed.** One node was frozen, so it could not be stopped. The others were, etcd's keys were deleted, and a stream on S3 was
recovered as the guide says. The node woke, became a member of the new cluster, and sequenced a partition. It wrote that partition's
files and decisions below `cluster-OLD/`, which the guide says to delete, and listed them in the new cluster's manifest. Every query of
the table then failed for a missing file, also once the node was killed, and the partition stopped for good. With a folder as the
store the node wrote no file, but its partition gave 503 for as long as it ran.

**Cause.** A node reads the cluster's id only as it starts. `RollbackDetector::check` compares counts of heartbeats, and never the
id in the record with the node's own. Deleting the keys does not lower etcd's revision, and a lease that has expired is taken again
with no check. On an object store a table writer commits without reading the cluster's record at all.

**Fix.** Every write to etcd, and every lease's key, is a transaction that also compares the cluster's id with the node's own. So no
pause can come between the check and the write. A node that is refused exits, and says to restart it. `RollbackDetector::check` compares
the ids too. The Rust test `a_fenced_client_changes_nothing_once_its_cluster_is_gone` tries each kind of write.

Reads are not fenced, so the node may read the new cluster's records until its first write or renewal, which is due as it wakes. The embedded
store has only the second check, since all its nodes are on the operator's own machine.

**Cost.** Two more comparisons, of under 100 bytes together, in each write to etcd, and one more read within a write that conflicts. Neither was measured.

**Attacked.** A tester reran the test, and in 14 runs woke the old node with batches in its sockets: on an empty etcd, before the streams were moved, and after their
recovery, on S3 and on a folder. Every record was in the table once, and in 200 s of load with etcd's members frozen no node was refused wrongly. A renewal is not fenced, though.
So a node that woke in the new cluster before its old lease had expired, and had nothing to write, was still running 20 s later.
