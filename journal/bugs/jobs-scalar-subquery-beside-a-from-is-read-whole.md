# A scalar subquery over a large table is read whole before the first answer, if the query has a `FROM` that is not a large total

- **Status:** open
- **Class:** 5
- **Reported as:** batch, by reading
- **Found by:** the author of the `batch` report on `96875c7`
- **Tests:** `tests/sql/test_subquery_first_estimate.py::test_a_scalar_subquery_beside_a_from_is_sampled`

**How it showed.** It is what is left of [a query of scalar subqueries](jobs-scalar-subquery-has-no-early-answer.md).
`SELECT depot, goal / (SELECT count(*) FROM scans) FROM depots` gives nothing until the count is exact. No answer is wrong.
So it is with no `FROM`, if a small total is written twice beside one large one: the optimiser computes the repeated one first, and
that becomes the input. A total counts as large only with over 1/32 of the subquery's rows: under a costly filter,
`SELECT count(*) / (SELECT count(*) FROM b) FROM a` with 5 million rows in `a` had an estimate in 0.5 s if `b` had 155 million, and none in 22 s if it
had 200 million. Writing both totals as subqueries avoids that.

A minimum or a maximum that the statistics lead to is [read by the planner](../261-skipping-through-subqueries.md), and is not affected.

**Cause.** Only a table on the query's main path can be sampled. A subquery's value is a constant to the rest of the plan.

**Tried.** Weighed by reading, and not built. The plan is a cross join, but that loses the order of the rows of the `FROM`, and rows
that were chosen by comparison with an estimate must then be marked as values so far.

**Cost.** None.
