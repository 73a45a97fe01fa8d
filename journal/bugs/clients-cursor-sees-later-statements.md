# A cursor gives the rows of its first fetch, so its own session's later statements change them

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of clients and connectors
- **Tests:** `tests/api/test_postgres_cursors.py::test_a_cursor_keeps_the_table_that_it_was_declared_on`, `tests/api/test_postgres_cursors.py::test_a_cursor_keeps_the_time_zone_that_it_was_declared_in`, `tests/api/test_postgres_transaction_scope.py::test_a_cursor_does_not_see_what_another_session_commits_later`

**How it showed.** A psycopg named cursor was opened on `stock`, and the same transaction then replaced `stock`. The cursor gave the new rows,
and the old ones if one row had been fetched first. A `SET LOCAL TIME ZONE` after the `DECLARE` likewise changed which rows passed the `WHERE`.
In PostgreSQL a cursor is insensitive, and its constants are read when it is declared.

**Cause.** `DECLARE` only describes the query (`crates/server/src/postgres/session/portal.rs`, `execute`). The first fetch submits its text (`open`),
with the session's tables and settings of that moment. By reading, the same holds for `firstlight.until_error`, and for a portal between Bind and Execute.

**Fix.** `DECLARE` starts the job. A named portal that has been bound and not yet executed is started before its session changes a table or a
setting. That has no test.

**Cost.** A cursor runs, and counts towards its user's jobs, even if nothing is fetched.
