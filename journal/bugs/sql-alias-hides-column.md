# In an expression in `ORDER BY`, an alias hides the column of the same name

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 13
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_row_order.py::test_a_column_wins_over_an_alias_inside_an_order_by_expression`

**How it showed.** `SELECT id % 3 AS id FROM t ORDER BY abs(id) DESC LIMIT 2` sorted by the remainder.

**Cause.** DataFusion looks among the selected columns first.

**Fix.** Such a name is qualified with its table wherever the column may be read (`language/shadowing.rs`).

**Cost.** One more attempt at planning for each `SELECT` whose `ORDER BY` has an alias in an expression.

**Attacked.** About 100 queries by hand against DuckDB. The alias still won over a column that `USING` merges, and in
`(SELECT ...) ORDER BY`. Both are mended and in the test.
