# A job that starts again after an upgrade gets another `now()`

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_rolling_upgrade.py::test_a_job_that_starts_again_keeps_the_time_of_its_submit`

**How it showed.** `now()` was the time of the restart, so a nightly job could write another day.

**Cause.** The request was planned as a new one, without the time of its submit.

**Fix.** The new plan stores the former one's `now()`, in a field of format 6, and is made in its edition of SQL. Its own time of submit
stays, since listings, queues and its tables' `as_of` go by that.
