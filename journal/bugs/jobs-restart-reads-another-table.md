# A job that starts again after an upgrade can read another table of the same name

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a reviewer, before any release
- **Tests:** `tests/faults/test_rolling_upgrade.py::test_a_job_starts_again_only_on_the_tables_that_it_meant`

**How it showed.** A query of a saved table gave the answer of the table that had since replaced it. By reading, one of a temporary `t` would
start again on a lasting `t`. And a table that had gained a column could give an answer other columns than its `started` had named.

**Cause.** Any table with an entry in the plan's `freshness` was allowed a new version, and saved and temporary tables have one too.

**Fix.** The two versions must have the same columns, and the same path or stream.

**Cost.** The node that starts the job again loads the former index.
