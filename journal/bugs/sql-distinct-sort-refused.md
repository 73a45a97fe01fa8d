# `SELECT DISTINCT year(t) ... ORDER BY year(t)` is refused

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_lookalikes.py::test_distinct_rows_are_sorted_by_a_selected_expression`

**How it showed.** The error said that `t` must appear in the select list.

**Cause.** DataFusion matches a sort key with the selected expressions only if no `DISTINCT` lies between them.

**Fix.** A key that is written as a selected expression is replaced by that column's name (`language/shadowing.rs`).

**Cost.** None.

**Attacked.** By running 14 queries against DuckDB and the build before: repeated aliases, aliases of other columns' names, two tables' columns of
one name, brackets and windows. None was wrong. An alias that repeats a column of `*` is [still refused](sql-rare-forms-refused.md).
