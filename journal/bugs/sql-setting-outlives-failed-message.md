# A `SET` stays in force though a later statement of the same message fails

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_postgres_dialect.py::test_the_statements_of_one_message_are_one_transaction`

**How it showed.** After `SET firstlight.until_error = '5%'; SELECT 1 // 0`, the session went on giving estimates.
PostgreSQL rolls the setting back.

**Cause.** Only `BEGIN` took a copy of the settings to go back to.

**Fix.** The session keeps the settings as the last transaction left them, whether that was implicit or not.

**Cost.** None.

**Attacked.** By running 13 sequences: a `COMMIT`, `BEGIN`, `ROLLBACK` or `RESET` within the failing message, savepoints, syntax errors, a refused
`SET`, and a pipeline. Each left the setting as PostgreSQL documents.
