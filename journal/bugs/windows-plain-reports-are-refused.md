# Plain continuous queries are refused by the checks of orders and of alerts

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/streams/test_doubtful_orders.py::test_an_order_within_a_window_runs`, `tests/streams/test_alert_conditions.py::test_a_query_that_is_no_alert_for_silence_is_accepted`

**How it showed.** A window function over the unnested items of a group's list "cannot reach across windows". A report of some depots, chosen by `IN`, "would pass a window with no records".
So would a count of the groups that pass a `HAVING`, as an existing test showed.

**Cause.** Only a join was known to make several rows of a group. Every semi-join above an aggregate counted as a condition on it, and so did
a filter that an empty window gives no rows.

**Fix.** A list's items vary within their group. A semi-join that reads none of the aggregate's columns does not count, nor does a condition
with no total, grouping set, outer join or union below it.

**Cost.** None.
