# The page overwrites unsaved SQL when a job is opened or a token is revoked

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_work.py::test_typed_sql_outlives_a_look_at_the_jobs`, `tests/api/test_web_work.py::test_typed_sql_outlives_a_change_of_its_users_token`

**How it showed.** Saving an empty editor also empties a saved query. That has no test.

**Cause.** Not traced.

**Tried.** Nothing yet.
