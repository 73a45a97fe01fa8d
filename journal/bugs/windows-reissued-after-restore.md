# A restore of etcd that loses under a second can publish a window again with other rows

- **Status:** fixed
- **Class:** 2
- **Reported as:** streams 14
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_stream_stores.py::test_a_restore_of_etcd_that_loses_under_a_second_does_not_change_a_published_window`

**How it showed.** Window 1 had n = 1 before the restore, and n = 2 after it.

**Cause.** A rollback was noticed only if a heartbeat had been recorded since the backup.

**Fix.** A coordinator records a heartbeat before it saves windows. So a backup either has the decisions behind a
published window, or is refused.

**Cost.** Each cut that closes windows makes two more requests to etcd and two to the shared store.

**Attacked.** By running it on three nodes with two partitions, with backups from 0.7 s before the record's time to 0.9
s after it. Each restore was refused. By reading, a node that loses the race to raise the count still writes a marker
that any earlier backup is behind.
