# One `accept-loss` accepts every later loss of its stream

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_recovery_steps.py::test_no_node_starts_on_stores_that_a_log_is_ahead_of`

**How it showed.** After a second restore behind a trim, the cluster started.

**Cause.** The file names no offset and is never deleted, so later backups have it. (By reading.)

**Tried.** Nothing yet.
