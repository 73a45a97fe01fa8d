# A query with no `FROM`, whose large tables were all in scalar subqueries, had no early answers

- **Status:** fixed
- **Class:** 5
- **Reported as:** batch, by reading
- **Found by:** the author of the `batch` report on `96875c7`
- **Tests:** `tests/sql/test_subquery_first_estimate.py::test_a_query_of_a_scalar_subquery_has_early_answers[two]`, `tests/sql/test_subquery_first_estimate.py::test_the_early_answers_of_a_scalar_subquery_have_true_receipts`, `tests/sql/test_union_first_estimate.py::test_a_ratio_of_subqueries_has_a_first_estimate_in_time`, `tests/sql/test_union_scans.py::test_every_answer_is_the_result_over_the_blocks_of_each_branch`, `tests/sql/test_union_scans.py::test_a_total_beside_a_far_larger_one_is_not_sampled_with_it`

**How it showed.** `SELECT (SELECT count(*) FROM t WHERE ...)` gave nothing until its exact answer, however long that took.
The subquery alone has estimates. No answer was wrong.

**Cause.** Only a table on the query's main path can be sampled. A subquery's value is a constant to the rest of the plan.

**Fix.** If a query has no `FROM` and one subquery, which is an aggregate with no
keys, that becomes its input (`language/lone_subquery.rs`). It then has the estimates and the receipts of the subquery.

Several large totals share one aggregate with no keys, over the union of their inputs (`united_totals.rs`), much as
[a union's branches](jobs-union-of-unlike-branches.md) do. That also mends a total beside such a subquery, and a cross join of totals.
If only one is large, it becomes the input, and the others stay subqueries.
[A subquery beside any other `FROM`](jobs-scalar-subquery-beside-a-from-is-read-whole.md) is still read whole.

**Cost.** Totals that are sampled together do without kept samples. They share one scale, so their first intervals are wide.

**Attacked.** With one subquery, 53 queries gave the same columns, rows and errors as without the change: empty tables, NULL, `HAVING`, `LIMIT 0`,
clashing names, nested and repeated subqueries, and failing casts in a branch that is not taken. Estimates of
`max` and `count(DISTINCT)` are marked as values so far, and those of text and of comparisons have no interval.

With several totals, 27 more gave the same answers as before, or failed as before: subqueries of no rows and of many, correlated and repeated
ones, joins, and failures in a `CASE` arm that is not taken. Intervals held in 71 runs with one table 27 times the other, but the smaller's
first estimates were NULL or far off, with no interval. So a subquery with at most 1/32 of the rows of the largest total is now computed first,
as it was. A repeated total's branch may come later in a receipt than in the text, and the checks cannot recompute such a receipt.

Another reader ran ten rows of totals, with tables of no rows and tables 20 to 40 times another. All agreed with DuckDB. But if the far smaller total is the `FROM`, the
large subquery is [read whole](jobs-scalar-subquery-beside-a-from-is-read-whole.md).
