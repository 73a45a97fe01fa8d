# A correlated subquery that has a join confuses columns of one name

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 2
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_subqueries.py::test_correlated_subquery_over_a_join_keeps_its_tables_apart`, `tests/sql/test_fuzz.py::test_nested_queries_agree_with_duckdb_from_any_node`

**How it showed.** `EXISTS (SELECT * FROM u JOIN t v ON v.id = u.id + 2 WHERE v.id = t.id)` tested `u.id`. So did `IN`,
`ANY`, `LATERAL` and scalar subqueries.

**Cause.** DataFusion drops the table of each column that it pulls out of a subquery, and the first column of that name
wins.

**Fix.** Before DataFusion sees a correlated subquery, each column that the correlation reads, and each that the
subquery gives, gets a name that is unique in the plan (`language/correlation/`).

**Cost.** None.

**Attacked.** Subqueries by hand whose aliases repeat other tables' names. One in a join's `ON` was wrong
(sql-subquery-in-join-condition.md).
