# `--until-error` stops with wrong rows if a `QUALIFY`, or a later filter or join, passes every group so far

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_steps_above_groups.py::test_a_job_does_not_stop_on_a_condition_that_is_only_true_so_far`

**How it showed.** A filter on a distinct count, above a share of the total or a `LIMIT`, stopped as `usable` with 20 rows. The exact answer has none.
`tiers LEFT JOIN depots`, by a range of that count, put every depot in the wrong tier. A top three by `QUALIFY`, outer-joined to the list of depots, had a wrong one.
Nothing was in `so_far` or `undecided`. The same condition in a `HAVING` waits.

**Cause.** For conditions that run on the coordinator, `Undecided::among` forbids a stop only if fewer rows are shown than the reducers offered. So it never
doubts a row that is shown, and a join that adds rows hides those that were dropped. (By reading.)

**Fix.** [Each step must now say what bounds it](../850-a-verdict-needs-a-bound.md). A filter or a join on an estimate does not, unless reducers judge it.

**Cost.** Such a job runs to its exact answer.
