# Under `CUBE` or `ROLLUP`, `--until-error` does not wait for groups of under 0.8% of the rows

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_hostile_estimates.py::test_until_error_waits_for_every_group_with_a_thousandth_of_the_rows`, `tests/sql/test_missing_groups.py::test_a_job_waits_for_a_small_branch_of_a_union`

**How it showed.** At 3%, the job stopped with 950 of 1,040 cells too wide.

**Cause.** The threshold of 0.1% is taken of a total that counts each row once for each set.

**Fix.** The threshold is divided by the number of grouping sets. A join's copies of a group count once, and each branch of a union has its own total.

**Cost.** Such jobs stop later.
