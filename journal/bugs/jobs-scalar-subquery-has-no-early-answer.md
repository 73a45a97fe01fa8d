# A query whose large tables are all in scalar subqueries has no early answers, if it has several of them or a `FROM`

- **Status:** open
- **Class:** 5
- **Reported as:** batch, by reading
- **Tests:** `tests/sql/test_subquery_first_estimate.py::test_a_query_of_a_scalar_subquery_has_early_answers[two]`, `tests/sql/test_subquery_first_estimate.py::test_the_early_answers_of_a_scalar_subquery_have_true_receipts`

**How it showed.** `SELECT (SELECT count(*) FROM t WHERE ...)` gives nothing until its exact answer, however long that takes.
The subquery alone has estimates. No answer is wrong.

**Cause.** Only a table on the query's main path can be sampled. A subquery's value is a constant to the rest of the plan.

**Tried.** The case that was reported is mended. If a query has no `FROM` and one subquery, which is an aggregate with no
keys, that becomes its input (`language/lone_subquery.rs`). It then has the estimates and the receipts of the subquery.

With two subqueries, the second would still be read whole first, since a job's state is that of one aggregate, as in
[a union](jobs-union-of-unlike-branches.md). With a `FROM`, the plan is a cross join, but rows that were chosen by comparison
with an estimate must then be marked as values so far.

**Cost.** None.

**Attacked.** 53 queries gave the same columns, rows and errors as without the change: empty tables, NULL, `HAVING`, `LIMIT 0`,
clashing names, nested and repeated subqueries, and failing casts in a branch that is not taken. Estimates of
`max` and `count(DISTINCT)` are marked as values so far, and those of text and of comparisons have no interval.
