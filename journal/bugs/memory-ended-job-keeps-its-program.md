# An idle PostgreSQL session keeps a finished job's memory, and other queries wait an hour for it

- **Status:** fixed
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of hangs and memory
- **Tests:** `tests/faults/test_contention.py::test_a_finished_query_of_an_idle_session_keeps_no_other_waiting`, `tests/faults/test_answer_memory.py::test_an_open_cursor_keeps_none_of_an_ended_jobs_memory`

**How it showed.** After one query with psycopg's defaults, another user's equal query did not start until the first disconnected.

**Cause.** The program and its account belonged to `Job`, which every portal, cursor, follower and sink holds.

**Fix.** They are in `Loaded` (`node/src/jobs/job.rs`), which only the job's worker and coordinator keep.

**Cost.** A node that loses both roles and gets one back loads the program again.
