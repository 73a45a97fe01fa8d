# A store that goes back by a moment loses records that the log still held

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/faults/test_store_copies.py::test_a_store_that_goes_back_by_a_moment_loses_no_record_that_the_log_still_holds`

**How it showed.** The store was replaced by a copy from just before its last table file. Ten seconds later the log was trimmed, and every
query of the table failed.

**Cause.** So recent a copy passes the check of heartbeats, and a trim does not look for the files that it relies on.

**Fix.** A checkpoint and a trim each look for the files that they rely on. A writer that finds one missing makes all that followed the store's checkpoint again from the log,
and lists it in one write. A trim also waits until the cluster's record names a later heartbeat as seen. See [the decision](../680-one-durable-write.md).
Windows, results and pages of decisions from that moment have no second copy, and their readers get an error.

**Cost.** Three looks at each new file. A log is trimmed about a second later.
