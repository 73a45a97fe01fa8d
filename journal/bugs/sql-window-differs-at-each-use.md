# A window function in a `WITH` query or below a correlated subquery has other values at each use, so rows are lost

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_a_correlated_subquery_finds_every_row_of_a_window`, `tests/sql/test_exact_rows.py::test_the_greatest_total_of_a_with_query_is_one_of_its_totals`, `tests/sql/test_exact_rows.py::test_a_with_query_has_the_same_rows_at_each_use`

**How it showed.** 8,308 of 30,000 values came back.

**Cause.** The plan was evaluated at each use, over rows in different orders, and only a list of calls was given an order. (By reading.)

**Tried.** Nothing yet.
