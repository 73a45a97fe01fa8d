# One `accept-loss` accepts every later loss of its stream

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_recovery_steps.py::test_no_node_starts_on_stores_that_a_log_is_ahead_of`

**How it showed.** After a second restore behind a trim, the cluster started.

**Cause.** The file names no offset and is never deleted, so later backups have it.

**Fix.** The start that finds `accept-loss` exchanges it for notes that name each log's first offset. A file that accepts nothing is deleted too. See [the decision](../681-what-a-restore-forgets.md).

**Cost.** Each loss needs the file again. The audit, which made it once, now keeps making it.
