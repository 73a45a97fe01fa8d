# A window function in a `WITH` query or below a correlated subquery has other values at each use, so rows are lost

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_a_correlated_subquery_finds_every_row_of_a_window`, `tests/sql/test_exact_rows.py::test_the_greatest_total_of_a_with_query_is_one_of_its_totals`, `tests/sql/test_exact_rows.py::test_a_with_query_has_the_same_rows_at_each_use`, `tests/sql/test_repeated_windows.py::test_uses_that_read_other_columns_agree`

**How it showed.** 8,308 of 30,000 values came back.

**Cause.** The plan was evaluated at each use, over rows in different orders, and only a list of calls was given an order.

**Fix.** The operator of a copied window is given keys that order its peers (`language/peer_order.rs`), unless all its calls are known not
to need any. See [journal 640](../640-one-order-for-peers.md).

**Cost.** Such a window also sorts its peers on one node. Not measured.
