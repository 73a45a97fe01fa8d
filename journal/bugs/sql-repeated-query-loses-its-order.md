# A subquery's `ORDER BY` is lost below a window or `unnest`, so a "top 3" has other rows

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_a_subquerys_order_holds`, `tests/sql/test_repeated_windows.py::test_a_limit_takes_the_first_rows_of_the_subquery`

**How it showed.** A `WITH` query that was used twice gave the first three depots by name, and not the busiest.

**Cause.** The rewrite that settles a repeated plan's order did not find the user's sort, and sorted by all columns.

**Fix.** One list says which steps pass an order on, and it has windows, `unnest` and unions. Every call that lists or picks values keeps
the sort below it. A visible sort is repeated above a window that has keys of its own. See [journal 640](../640-one-order-for-peers.md).

**Cost.** That second sort. A `string_agg(…) OVER ()` or its like now keeps a sort that was dropped, and its rows must fit on one node.
