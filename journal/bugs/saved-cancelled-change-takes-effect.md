# A `DROP` or `CREATE OR REPLACE` that is reported as cancelled or failed takes effect

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_change_outcomes.py::test_a_statement_that_is_reported_as_cancelled_changes_nothing`, `tests/api/test_change_outcomes.py::test_a_statement_that_is_retried_after_57p03_takes_effect_once`

**How it showed.** Of 75 drops that timed out, 59 had dropped the table. A statement that was retried after `57P03` ran twice.

**Cause.** The session returned the error at once, and only then sent a cancel. Nobody looked at how the job ended.

**Fix.** The session cancels the job, reads its stored ending, and reports that, or `08007` if it cannot within 30 s. A submit that etcd did not confirm is either followed or withdrawn by a tombstone. See [the decision](../621-one-outcome-for-a-change.md).

**Cost.** A cancel or a timeout waits for the job's ending.
