# Some valid subqueries are refused, such as a correlated one in `ORDER BY` or `GROUP BY`

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/sql/test_subqueries.py::test_subquery_is_answered_wherever_it_stands`

**How it showed.** The fuzzer's nested queries, and some written by hand, get an error where DuckDB has an answer. None
gets a wrong answer.

**Cause.** DataFusion turns a subquery into a join only in a projection or a filter, and not an uncorrelated `IN` that has
an aggregate above a total. And `language/ambiguity.rs` refuses a qualified outer column if any joined subquery uses the
same name bare.

**Tried.** A correlated subquery in an aggregate's argument or a join's `ON` is now computed below its node
(`language/correlation/places.rs`). The plan is to do so for the other places, to hide an uncorrelated
`IN` from DataFusion's decorrelation as a correlated one is, and to match bare names by their place in the text.

**Cost.** None.
