# `--until-error` stops with the wrong groups under a filter on `row_number() OVER ()` of a sorted subquery

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](estimates-ranking-by-a-later-key.md)
- **Tests:** `tests/sql/test_early_ranking.py::test_a_job_does_not_stop_with_rows_that_noise_has_numbered`

**How it showed.** Groups were sorted by `sum(v) DESC` in a subquery, and cut by `row_number() OVER () <= 3`. The job stopped with groups that are not in the
exact answer, and with no `undecided`. With the order in the window it goes on. The build before the fix does the same.

**Cause.** Such a window reads no column, so `Membership::of` finds no estimate in the filter. It allows for the order below only at a `LIMIT`.

**Fix.** A filter or a join above a window function over rows that are sorted by an estimate is never decided.

**Cost.** Such a job does not stop early if it drops any row.

**Attacked.** A tester ran ten rankings with `--until-error` on this build and the one before the fixes. Filters on `row_number`, `lag` and `ntile`
gave the right groups, and a clear top three still stopped early. [A sort by the number with a limit](estimates-limit-by-a-bare-row-number.md) still
stops with wrong groups.
