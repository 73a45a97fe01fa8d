# `SHOW CREATE VIEW` and `DESCRIBE` show a temporary relation to other analysts

- **Status:** open
- **Class:** 4
- **Reported as:** new, in `0bbefb63`
- **Found by:** a tester of the new features
- **Tests:** `tests/api/test_private_jobs.py::test_no_statement_shows_a_temporary_view_to_another_user`

**How it showed.** Another analyst listed the job of a `SHOW CREATE VIEW`, and read the temporary view's whole text in its answer. `DESCRIBE` gave away
columns, and `SHOW TABLES` names. A `CREATE TEMPORARY TABLE IF NOT EXISTS` that changes nothing shows its text, and so does a `CREATE VIEW` that is not yet committed.
No row of a temporary table was seen. It is what [the fix for queries](security-jobs-show-temporary-tables.md) left.

**Cause.** Such a statement becomes a query of `VALUES`, which reads no relation, so `LatestTables::admit` does not make it private. (By reading.)

**Tried.** Nothing yet. The smallest fix: in `Planner`, make private any catalog statement whose session has a temporary relation or an open transaction.
