# An old copy of the `--store` folder takes a stream's records if it is mounted under a running cluster while two heartbeats are under way

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** a model of the heartbeats
- **Tests:** `tests/faults/test_stream_stores.py::test_an_old_copy_of_the_store_that_is_mounted_under_a_running_node_takes_no_record`, `crates/node/src/cluster/rollback.rs::an_old_copy_is_refused_though_a_slow_heartbeat_marks_the_last_count_seen_in_it`, `crates/node/src/cluster/rollback.rs::a_heartbeat_that_loses_to_one_with_an_older_listing_leaves_the_marker_last_seen`, `crates/storage/src/streams/tests.rs::nothing_counts_as_stored_if_the_store_was_swapped_only_while_it_was_written`

**How it showed.** A model of the heartbeats found it. The test puts the two markers in the copy by hand, and the table
is then committed to the copy. Those files are missing once the real store is back.

**Cause.** [A store passed if it had two markers later than the last one seen](streams-heartbeat-lands-in-old-store.md).
Publishing a window also writes a marker, so two counts can be raised before either marker is written. A copy that is
mounted at that moment gets both. By reading, a copy that is both mounted and taken away again during the write of one
file was not noticed either.

**Fix.** A folder must have the very marker that the metadata store names as last seen, so no number of stray markers helps
a copy. Three rules make sure that the real store has that marker, and that a copy cannot get it:

- The count that is named never goes down, and a heartbeat deletes only markers below one that the metadata store has named.
- A marker has one writer, the heartbeat that raised the count. One that loses that race writes `COUNT.again`, which shows a
  restored metadata store as any marker does, but is never named.
- A folder is refused only if the same marker is named both before and after a listing that lacks it. Otherwise it is listed again.

A table's file, a page of decisions and a checkpoint are also looked for after the check that follows their write, which finds a
copy that came and went meanwhile. Comparing the folder's device and inode was weighed: a remount changes those of the real
store, and a snapshot may share them.

**Cost.** The cluster's record gains a byte, which says that the named marker is kept. Without it, as until the first heartbeat
after an upgrade, two later markers still pass, since an earlier build may have deleted the named one. They always pass in an
object store, which cannot be swapped. In a folder, each of those files costs one more `stat`, and each partition makes one more
listing and one more read of the metadata store every 10 s.

For false refusals, three nodes on etcd took over a store from the previous build, and ran six continuous queries through 70 s of
pauses. Over 130 heartbeats lost their race. After every node was killed, one started again. None reported an old store, and all
450 records were tabled.

**Limits.** A copy that is under two heartbeats old still passes, since it has the marker. So does a write for which a copy is
mounted, taken away for the check, and mounted again before the file is looked for.
