# A `stat` that fails in a shared folder ends a query, or a reading of windows, as if the object were lost

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the promises, in [the fourteenth audit](../audit/runs.md)
- **Tests:** `tests/faults/test_store_listings.py::test_a_query_outlives_failed_stats`, `tests/faults/test_store_listings.py::test_a_reader_of_old_windows_outlives_failed_stats`

**How it showed.** For 8 s, some of one node's `statx` calls gave `EIO`, as they may on a network mount. Two queries failed with
"the index of table scans is gone from the store", though it was there. One such error is enough. A reader of old windows is
told in the same way that "window 1 … is gone from the shared store". That breaks P23, P33 and P50. No answer was wrong.

**Cause.** For a folder, `SharedStore::list` uses `object_store`'s `LocalFileSystem`, whose listing leaves out a file if either
of its first two `stat` calls fails, for any reason. `blobs::get` and `window_store::epoch_starts` take that listing as whole.
By reading, a missing epoch start can also make a reader take a fenced coordinator's copy of a window, and while an old copy of
the store is being accepted, `surviving_parts` can leave a file that is there out of its table.

**Fix.** A folder is listed by its own walk, which passes on every error but that a file has gone.

**Cost.** None: it makes fewer `stat` calls.
