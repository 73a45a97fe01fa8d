# A subquery's `ORDER BY` is dropped, so that a wrapped top three is the bottom three

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 5
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_row_order.py::test_order_by_in_a_subquery_is_not_dropped`, `tests/sql/test_row_order.py::test_order_of_a_subquery_outlasts_the_joins_that_other_subqueries_become`, `tests/sql/test_row_order.py::test_order_that_nothing_can_see_is_not_sorted`

**How it showed.** `SELECT * FROM (SELECT id FROM t ORDER BY id DESC) q LIMIT 3` gave 1, 2, 3.

**Cause.** DataFusion removes every sort in a subquery that has no `LIMIT` of its own.

**Fix.** That is turned off. `language/ordering.rs` removes only the sorts whose order cannot reach the answer, a
`LIMIT` or a window with no order of its own, and sorts again above a subquery that becomes a join.

**Cost.** A sort that is now kept takes time. One that feeds a window, or that has a subquery above it, must fit on one
node.

**Attacked.** About 40 queries by hand. `row_number() OVER ()` lost the order when the same `SELECT` had another window
with an order of its own. That is mended: `test_order_of_a_subquery_outlasts_another_window_s`.
