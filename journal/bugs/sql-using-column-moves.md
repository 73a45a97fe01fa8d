# `SELECT *` puts the column of a `USING` join in a place that depends on the names of the tables

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 10
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_subqueries.py::test_star_keeps_a_using_column_in_its_place`

**How it showed.** `z JOIN a USING (k)` gave `id, k, x` for `k, id, x`, so that under `UNION ALL` values landed in the
wrong column.

A `*` also lost a column if a subquery merged tables of the same names, and `(a JOIN b USING (k)) j` had `k` twice. One
difference from DuckDB stays, and is no bug: in `GROUPING SETS ((k), (t.k))` over an inner join it takes those for two
keys, where we take the merged column to be `t.k`.

**Cause.** DataFusion keeps the copy whose table is first in the alphabet.

**Fix.** `*` is expanded table by table, without the right-hand copies (`language/using.rs`).

**Cost.** One more attempt at planning for each such `SELECT`.

**Attacked.** About 45 queries by hand. `* EXCLUDE (a.k)`, which 96875c7 refused, had come to drop the `k` of every
table. It is refused again: `test_qualified_name_does_not_exclude_another_table_s_column`.
