# A column that nothing reads fails the query, if its subquery has a `LIMIT` and is used twice

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-limit-differs-at-each-use.md)
- **Tests:** `tests/sql/test_row_order.py::test_a_limited_subquery_computes_no_column_that_is_never_read`

**How it showed.** `WITH few AS (SELECT id, 1 // x AS bad FROM t LIMIT 3)`, joined to itself on `id`, failed with a division
by zero. 96875c7 and DuckDB answer it.

**Cause.** [Each use is made to pick the same rows](sql-limit-differs-at-each-use.md) by a sort on all the columns, and the
sort reads them.

**Fix.** Ties are broken by the columns that the computed ones are computed from, and a group's by its keys
(`language/ties.rs`). The same holds for windows. A float's bytes come last, since `1 / f` tells the two zeros apart.

**Cost.** The sort carries those columns, which may be wider than what is computed from them. An unread column is still
computed if it has a subquery, or comes out of a `UNION`, a `DISTINCT`, grouping sets, a window function or the optional side
of an outer join.

**Attacked.** Twenty-six limits and windows that are used twice, over joins, groups, renamed columns and subqueries, on one node
and in stages on three. Their copies always agreed.
