# A `DROP` or `CREATE OR REPLACE` that is reported as cancelled or failed takes effect

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_change_outcomes.py::test_a_statement_that_is_reported_as_cancelled_changes_nothing`, `tests/api/test_change_outcomes.py::test_a_statement_that_is_retried_after_57p03_takes_effect_once`

**How it showed.** Of 75 drops that timed out, 59 had dropped the table. A statement that was retried after `57P03` ran twice.

**Cause.** The session returned the error at once, and only then sent a cancel. Nobody looked at how the job ended. (By reading.)

**Tried.** Nothing yet.
