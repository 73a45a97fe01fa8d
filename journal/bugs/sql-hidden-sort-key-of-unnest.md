# A select list with `unnest` cannot be sorted by a column that it does not show

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/sql/test_row_order.py::test_unnested_rows_are_sorted_by_any_column`, `tests/sql/test_rare_forms.py::test_unnested_rows_follow_keys_that_are_not_shown`

**How it showed.** `SELECT unnest([k, x]) FROM t ORDER BY id` was accepted, and its job failed with "No field named t.id". DuckDB answers it.
The same happened for an aggregate that only `ORDER BY` has. No form gave wrong rows.

**Cause.** DataFusion adds the missing sort key to the projection below the `unnest`, and not to the one above it.

**Fix.** The binder carries such keys through the projections above the `unnest` too.

**Cost.** None.
