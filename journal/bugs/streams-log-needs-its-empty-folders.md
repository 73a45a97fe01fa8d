# After a restore of every file but no empty folder, a stream on the embedded log answers 503 for good

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_partial_copies.py::test_a_stream_goes_on_after_a_restore_of_every_file`

**How it showed.** A stopped cluster's folder was copied file by file, as a backup to an object store does it. The cluster started, and every batch got 503, with "cannot use the log …
check its disk".

**Cause.** Only `EmbeddedLogs::create` makes a partition's `drafts`, `floors` and `messages`. The first is empty in a stopped cluster, and the others often are. The check at the
start passes over a log that gives an error. A fix must tell such a log from one that is lost.

**Fix.** A node that starts makes each embedded log's missing folders, [if the log is there](streams-node-without-the-log-makes-its-own.md). A log that has really lost messages then ends before its decisions do, and its partition halts.

**Cost.** None.
