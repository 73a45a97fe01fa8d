# A query whose only large table is in a scalar subquery has no early answers

- **Status:** open
- **Class:** 5
- **Reported as:** batch, by reading
- **Tests:** `tests/sql/test_subquery_first_estimate.py::test_a_query_of_a_scalar_subquery_has_early_answers`

**How it showed.** `SELECT (SELECT count(*) FROM t WHERE ...)` gives nothing until its exact answer, however long that takes.
The subquery alone has estimates. No answer is wrong.

**Cause.** Only a table on the query's main path can be sampled. A subquery's value is a constant to the rest of the plan.

**Tried.** Nothing yet. The plan is to make a subquery that is one aggregate a cross join, which puts its table on the main
path. Rows that were chosen by comparison with its estimate must then be marked as values so far.

**Cost.** None.
