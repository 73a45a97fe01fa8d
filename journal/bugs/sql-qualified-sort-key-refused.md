# A sort key that computes with a qualified column is refused if an alias has that column's name

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the fuzzer
- **Tests:** `tests/sql/test_row_order.py::test_a_column_wins_over_an_alias_inside_an_order_by_expression`

**How it showed.** Among random queries, `SELECT id + 1 AS k FROM t ORDER BY t.x - t.k` failed with "Schema contains qualified
field name t.k and unqualified field name k".

**Cause.** DataFusion cannot hold a column beside an alias of the same name. Such a key was made a hidden column only if it
was just that column, or named it bare.

**Fix.** In a `SELECT` that does not aggregate, so is any key that has such a column (`language/shadowing.rs`).

**Cost.** None.

**Attacked.** About 30 sort keys in which an alias meets a column of its name. None gave another order than DuckDB's.
