# An alias hides a column in `ORDER BY` if a subquery has an aggregate

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_row_order.py::test_a_column_wins_over_an_alias_inside_an_order_by_expression`

**How it showed.** `SELECT -id AS x, (SELECT count(*) FROM u) FROM t ORDER BY x + 0` was sorted by the alias, and not by `t.x`.

**Cause.** The subquery's aggregate was taken for the outer `SELECT`'s, after which only a key
[could win over an alias](sql-alias-hides-column.md).

**Fix.** The search for aggregates skips subqueries (`language/shadowing.rs`).

**Cost.** None.

**Attacked.** About 30 sort keys in which an alias meets a column of its name. None gave another order than DuckDB's.
