# A running query of a table of windows fails if its cluster is stopped and moved

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_moved_cluster.py::test_a_running_query_of_a_table_of_windows_outlives_a_move`

**How it showed.** A cluster was stopped while a job read a continuous query's windows as a table. Its folder was moved, and it was
started there. The job failed for a missing file at the old place, and advised `firstlight table add`. Submitted again, it was right.

**Cause.** The index that the job pins has the files' full paths. Those of [a stream's table](streams-unreadable-after-move.md) are
looked for where the store is now, and those that `table_of` indexes are not.

**Fix.** When an index of files that Firstlight wrote is loaded, the cluster's folder in its path is replaced by the present one. Nothing that is stored changes.

**Cost.** None. A move into an object store is not covered.
