# A subquery in `ORDER BY` is taken for a selected column that has its name

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-subqueries-refused.md)
- **Tests:** `tests/sql/test_row_order.py::test_a_subquery_in_a_sort_key_is_not_taken_for_a_column_of_its_name`

**How it showed.** `SELECT k, max(t.x) FROM t GROUP BY k ORDER BY max(t.x) > (SELECT max(t.x) FROM t WHERE k = 3)` compared each
group's maximum with itself.

**Cause.** DataFusion matches the parts of a sort key with the `SELECT` list by name, and names a subquery after its column.

**Fix.** The column of each scalar subquery in an `ORDER BY` is renamed (`language/subquery_names.rs`).

**Cost.** None.

**Attacked.** By running: subqueries of one name in `ORDER BY`, `HAVING`, `QUALIFY`, `FILTER`, a window's order and beside `DISTINCT`, which were right.
The same matching by name [confused casts and brackets](sql-lookalike-expressions.md), which is mended.
