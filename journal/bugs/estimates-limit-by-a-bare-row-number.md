# `--until-error` stops with the wrong groups under `ORDER BY row_number() OVER () LIMIT` of a sorted subquery

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](estimates-ranking-by-a-bare-row-number.md)
- **Tests:** `tests/sql/test_early_ranking.py::test_a_job_does_not_stop_with_the_first_rows_that_noise_has_numbered`

**How it showed.** Groups were sorted by `sum(v) DESC` in a subquery and numbered by `row_number() OVER ()`, and the first three by that number were kept.
The job stopped with groups that are not in the exact answer, and with no `undecided`. The build before the fix does the same.

**Cause.** `Membership::of` allows for such a number at a filter or a join, but not at a sort that has a limit.

**Fix.** A sort with a limit above such a window function is never decided either.

**Cost.** Such a job does not stop early if it drops any row.

**Attacked.** A tester ran eight such queries with `--until-error`, with offsets, inner limits and further keys. All gave DuckDB's groups, and the two that
are cut off by the group's key still stopped early.
