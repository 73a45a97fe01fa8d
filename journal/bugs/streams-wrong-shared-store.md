# A node on an unmounted, empty or old shared store writes records there and trims the log

- **Status:** fixed
- **Class:** 1
- **Reported as:** streams 4
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_stream_stores.py::test_a_node_whose_shared_store_is_not_mounted_loses_no_acknowledged_record`, `tests/faults/test_stream_stores.py::test_a_store_that_is_unmounted_under_a_running_node_takes_no_record_and_ends_no_query`, `tests/faults/test_stream_stores.py::test_no_node_starts_on_an_old_copy_of_the_shared_store_until_it_is_told_to`

**How it showed.** A node restarted before its `--store` was mounted. It tabled 39 acknowledged records on its local
disk and trimmed the log, and every query of the stream failed from then on.

**Cause.** A node objected only to a store that was ahead of etcd. One with no trace of the cluster passed.

**Fix.** The first node writes `cluster-ID/id` before it stores the id, and no node starts without finding it. etcd also
remembers a heartbeat that the store has been seen to hold, so an old copy is refused. In a folder, the id is checked
around every write and before an object counts as missing. In any store it is checked before the log is trimmed.

**Cost.** Two `stat` calls for each write to a folder, and one request for each trim. A node takes 20 s to give up on
such a store. The `cluster` record gains a number at its end.

**Attacked.** By running. Another cluster's store, mounted under a running node for 25 s, lost none of 52 records. An old copy of the cluster's own
[lost them](streams-old-store-under-running-node.md).
