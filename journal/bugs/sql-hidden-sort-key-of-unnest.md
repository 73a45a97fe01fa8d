# A select list with `unnest` cannot be sorted by a column that it does not show

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/sql/test_row_order.py::test_unnested_rows_are_sorted_by_any_column`

**How it showed.** `SELECT unnest([k, x]) FROM t ORDER BY id` was accepted, and its job failed with "No field named t.id". DuckDB answers it.
The same happened for an aggregate that only `ORDER BY` has. No form gave wrong rows.

**Cause.** By reading: DataFusion adds the missing sort key to the projection below the `unnest`, and not to the one above it.

**Tried.** Nothing yet. Show the column in a subquery, and sort that.
