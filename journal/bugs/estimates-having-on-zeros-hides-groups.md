# `--until-error` stops while a `HAVING` on a sum of mostly zeros hides large groups

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_hostile_estimates.py::test_until_error_does_not_stop_while_having_may_hide_a_large_group`, `tests/sql/test_missing_groups.py::test_a_stop_has_the_exact_rows_in_their_order`

**How it showed.** With 5 of 8 samples, the job stopped on one row of four.

**Cause.** A sum whose sampled values are all zero has no interval, and was given limits as if it were a count.

**Fix.** A total with no interval gets a margin of ten sampled units at its argument's bound, or the usual room for unseen rows or blocks if that is more. The
comparison's expression is evaluated at the ends of that margin. Before, `sum(x) * 1000` passed for the bare sum whenever both were zero.

**Cost.** A job waits until such a group is decided, which may be at its end.
