# An old copy of the `--store` folder takes a stream's records if it is mounted under a running node in the middle of a heartbeat

- **Status:** open
- **Class:** 1
- **Reported as:** new
- **Tests:** `tests/faults/test_stream_stores.py::test_an_old_copy_of_the_store_that_is_mounted_under_a_running_node_takes_no_record`

**How it showed.** A node was frozen as it raised the count of heartbeats, and an old copy took the store's place. The
table was committed to the copy. Once the real store was back, a query of the stream failed for a missing file, which
was only in the copy.

**Cause.** [A copy is told by its heartbeats](streams-old-store-under-running-node.md). A heartbeat checks the store,
writes to the metadata store, and then writes its marker, by path. A copy that is mounted in between gets the marker,
and passes from then on. A copy that is mounted between a commit's check and its writes gets that commit's file in the
same way.

**Tried.** No fix yet. Two were weighed, by reading. The check could demand the previous marker too, but overlapping
heartbeats can delete that one, and every table would then stop for good. Or a node could write through a handle on the
folder that it checked, which the library for stores does not offer. A third, also not built, is to make each marker a hard link to the
last, and to check again between a commit's files and its manifest. Stop the nodes before mounting anything at
`--store`: a start is checked.
