# A `stat` that fails in a shared folder can give a reader another version of a window, or fail a query

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the promises, in [the fourteenth audit](../audit/runs.md)
- **Tests:** `tests/faults/test_failed_stats.py::test_a_query_outlives_failed_stats`, `tests/faults/test_failed_stats.py::test_a_window_is_the_same_for_a_reader_whose_stats_fail`

**How it showed.** For 8 s, some of one node's `statx` calls gave `EIO`, as they may on a network mount. Two queries failed with
"the index of table scans is gone from the store", though it was there (P23). One such error is enough. A reader of old windows
is told in the same way that a window is gone. If a coordinator had died between saving a window and publishing it, that reader
first gets the dead coordinator's copy, which differs from the published one if the reducer is not deterministic (P7).

**Cause.** For a folder, `SharedStore::list` uses `object_store`'s `LocalFileSystem`, whose listing leaves out a file if either
of its first two `stat` calls fails, for any reason. `blobs::get` and `window_store::epoch_starts` take that listing as whole.
By reading, so does `surviving_parts`, which could then leave a file that is there out of its table while a loss is being accepted.

**Fix.** A folder is listed by its own walk, which passes on every error but that a file has gone.

**Cost.** None: it makes fewer `stat` calls.

**Attacked.** A tester reran the tests, and ran a stream on a shared folder while nodes were killed and frozen, and lost no record. The fix
causes [one new bug](store-absent-link-passes-for-a-lost-object.md), if `--store` is a symbolic link that goes away for a while.
