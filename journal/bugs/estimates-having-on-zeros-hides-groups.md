# `--until-error` stops while a `HAVING` on a sum of mostly zeros hides large groups

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_hostile_estimates.py::test_until_error_does_not_stop_while_having_may_hide_a_large_group`

**How it showed.** With 5 of 8 samples, the job stopped on one row of four.

**Cause.** A sum whose sampled values are all zero has no interval, and was given limits as if it were a count. (By reading.)

**Tried.** Nothing yet.
