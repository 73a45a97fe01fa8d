# An analyst can read the answer to another's query of a temporary table

- **Status:** fixed
- **Class:** 4
- **Reported as:** new, in `3d0ee349`
- **Found by:** a tester of daily use
- **Tests:** `tests/api/test_private_jobs.py::test_only_its_user_and_administrators_see_a_job_of_a_sessions_own_relation`

**How it showed.** `firstlight jobs` listed the query, and `firstlight watch` gave its rows.

**Cause.** Every analyst could see every query's job.

**Fix.** A plan records whether it read a temporary or uncommitted relation, or made a temporary one. `Viewer::may_see_job` decides for the list, and for every route that finds a job.

**Cost.** A job that an earlier release stored has no such mark, and stays visible until its `--retention` is over.
