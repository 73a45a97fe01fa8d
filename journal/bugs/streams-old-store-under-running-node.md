# An old copy of the shared store that is mounted under a running node takes records, and the log is trimmed

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](streams-wrong-shared-store.md)
- **Tests:** `tests/faults/test_stream_stores.py::test_an_old_copy_of_the_store_that_is_mounted_under_a_running_node_takes_no_record`

**How it showed.** A copy of the `--store` folder took its place for 25 s, while 50 batches were acknowledged. Once the real one was
back, every query of the stream failed for a missing file.

**Cause.** [A running node checked only the cluster's id](streams-wrong-shared-store.md), which a copy has too. Heartbeats were compared
only at a start, and before a window was published.

**Fix.** In a folder, they are also compared before each commit of a stream's table, before its checkpoint and the log's trim, and
after a page of decisions is written. The records wait in the log.

**Cost.** A listing of one small folder and a read of the metadata store for each of those, so about one every 2 s for a busy partition.
A copy that is under two heartbeats old passes, as it does at a start; one that lacks nothing cannot be told from a store that has been
moved. A batch job's writes are not checked in this way.

**Attacked.** By running, for false alarms: three nodes and twelve busy partitions went through 25 pauses of up to 3 s,
a store that was away for 8 s, and the death of the node that sends heartbeats. No node stopped or reported an old
store, and all 1,417 records were tabled once. By reading, a full store passes the check, and a listing that races with
a heartbeat at worst restarts the writer. A copy that is mounted in the middle of a heartbeat [broke
it](streams-heartbeat-lands-in-old-store.md), and that is mended, even if [two heartbeats are under
way](streams-two-heartbeats-land-in-old-store.md).
