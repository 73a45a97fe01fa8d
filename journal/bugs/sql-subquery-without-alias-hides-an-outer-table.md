# A subquery with no alias hides an outer mention of its table, so a correlation is lost

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the review of the binder
- **Tests:** `tests/sql/test_subqueries.py::test_a_subquery_without_an_alias_does_not_hide_an_outer_table`

**How it showed.** `SELECT id FROM u WHERE m = (SELECT max(m) FROM (SELECT k, max(m) AS m FROM u GROUP BY k) WHERE k = u.k)` gave 2 rows, where 11 are right. The release gives the same.

**Cause.** In DataFusion a column keeps its table's name through a subquery that has no alias. So `u.k` meant the inner `k`, and was compared with itself.

**Fix.** The binder notes a name that fits both such a column and a table that is really in scope, and then gives every subquery an alias.

**Cost.** A stored view or continuous query of this form now gives other rows, the right ones. Keeping the wrong ones would have needed a third edition, which an older node cannot read.
