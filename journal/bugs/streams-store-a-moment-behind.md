# A store that goes back by a moment loses records that the log still held

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/faults/test_store_copies.py::test_a_store_that_goes_back_by_a_moment_loses_no_record_that_the_log_still_holds`

**How it showed.** The store was replaced by a copy from just before its last table file. Ten seconds later the log was trimmed, and every
query of the table failed.

**Cause.** So recent a copy passes the check of heartbeats, and a trim does not look for the files that it relies on. (By reading.)

**Tried.** Nothing yet.
