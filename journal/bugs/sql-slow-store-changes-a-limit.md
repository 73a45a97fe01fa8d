# A slow store changes the rows of a `LIMIT`

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs
- **Tests:** `tests/faults/test_reruns.py::test_a_slow_store_changes_no_rows_of_a_limit`

**How it showed.** A `LIMIT 3` below a scalar subquery gave other rows while S3 stalled for 12 s.

**Cause.** After 5 s the planner does without the subquery's value, and then chooses other blocks.

**Fix.** A query with a `LIMIT` that is above no sort or aggregate is never planned without those values.

**Cost.** Its submit waits for the store, as that of such a `LIMIT` with no subquery already did.
