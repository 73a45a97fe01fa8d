# A job that gives up its joined table for an older query must be run again if that table has been replaced

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_contention.py::test_a_greedy_query_does_not_end_a_job_whose_joined_table_was_replaced`

**How it showed.** A job had loaded a small table, whose file was then replaced. An older query ran out of memory, and the job ended with
`table_changed` and `resubmit`. In `6bb287f8` it finished. No answer is wrong.

**Cause.** [Unloading a younger job](memory-older-query-fails-for-a-younger.md) makes it read its joined tables again, as a move to a new node
does. That happens before the older query has shown whether it can fit at all.

**Tried.** Nothing yet. Sparing a job whose files have changed would not cover a change after the unloading. Its tables could be spilled instead.
