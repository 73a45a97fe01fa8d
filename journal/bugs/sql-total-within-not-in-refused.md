# `NOT IN` is refused if its subquery has a correlated subquery that is built on a total

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the fuzzer
- **Tests:** `tests/sql/test_subqueries.py::test_a_total_in_a_correlated_subquery_may_be_within_not_in`

**How it showed.** Query 74 of the fuzzer's nested seed 1015016 got "Physical plan does not support logical expression InSubquery".

**Cause.** DataFusion gives up on an `IN` whose subquery has a total, so such a subquery is hidden from it. This one gained its
total only afterwards, when its own scalar subquery became a join.

**Fix.** The totals of the scalar subqueries that will become joins count too (`language/correlation/mod.rs`).

**Cost.** None.

**Attacked.** By the fuzzer, on that seed and 20 fresh ones.
A second reader tried three more forms against DuckDB, and TPC-DS, and found nothing.
