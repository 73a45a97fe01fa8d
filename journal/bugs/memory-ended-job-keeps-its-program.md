# An idle PostgreSQL session keeps a finished job's memory, and other queries wait an hour for it

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of hangs and memory
- **Tests:** `tests/faults/test_contention.py::test_a_finished_query_of_an_idle_session_keeps_no_other_waiting`

**How it showed.** After one query with psycopg's defaults, another user's equal query did not start until the first disconnected.

**Cause.** The loaded program and its account lived as long as any handle on the job, and a portal keeps its handle until its transaction
ends. (By reading.)

**Tried.** Nothing yet.
