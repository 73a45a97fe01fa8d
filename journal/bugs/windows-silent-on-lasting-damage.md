# A continuous query that cannot read its running totals, or a stream's file, is `running` and silent for ever

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/faults/test_store_copies.py::test_a_query_that_has_lost_its_running_totals_goes_on_or_fails`, `tests/faults/test_store_copies.py::test_a_query_that_needs_a_damaged_file_of_its_stream_says_so`

**How it showed.** With one bit flipped in either, there was no window and no error in 60 s. Only the node's log had the cause.

**Cause.** Lasting damage is retryable, and nothing bounds or reports the retries. (By reading.)

**Tried.** Nothing yet.
