# `SELECT *` puts the column of a `USING` join in a place that depends on the names of the tables

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 10
- **Tests:** `tests/sql/test_subqueries.py::test_star_keeps_a_using_column_in_its_place`

**How it showed.** `z JOIN a USING (k)` gave `id, k, x` for `k, id, x`, so that under `UNION ALL` values landed in the
wrong column.

**Cause.** DataFusion keeps the copy whose table is first in the alphabet.

**Fix.** `*` is expanded table by table, without the right-hand copies (`language/using.rs`).

**Cost.** One more attempt at planning for each such `SELECT`.
