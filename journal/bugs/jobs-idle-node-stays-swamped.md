# An idle node refuses a user with 429 while many of that user's jobs wait for a store

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of hangs and memory
- **Tests:** `tests/faults/test_contention.py::test_an_idle_node_takes_a_query_that_needs_no_store`

**How it showed.** With 36 jobs waiting for S3, a node that was 5% busy refused `SELECT 1`.

**Cause.** `Pressure` moves only when time is charged, so it never falls on an idle node, and jobs that only wait count towards the crowd.
(By reading.)

**Tried.** Nothing yet.
