# A filter above a grand total leaves a row of zeros

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 3
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_subqueries.py::test_filter_above_a_total_stays_above_it`

**How it showed.** Picking one branch of `SELECT 't' tag, count(*) FROM t UNION ALL ...` by its tag also gave `('t',
0)`.

**Cause.** DataFusion pushes a condition below an aggregate if all its columns are keys, which is true of one that has
no columns.

**Fix.** That rule is not run on a filter over a total or over grouping sets (`language/optimizer.rs`).

**Cost.** None.

**Attacked.** Ten queries by hand with constant conditions over totals, rollups, joins of totals and windows. None was
wrong.
