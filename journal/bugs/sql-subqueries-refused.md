# Some valid subqueries are refused, such as a correlated one in `ORDER BY` or `GROUP BY`

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the fuzzer, and queries by hand whose author is not recorded
- **Tests:** `tests/sql/test_subqueries.py::test_subquery_is_answered_wherever_it_stands`

**How it showed.** The fuzzer's nested queries, and some written by hand, get an error where DuckDB has an answer. None
gets a wrong answer.

**Cause.** DataFusion turns a subquery into a join only in a projection or a filter, and not an uncorrelated `IN` that has
an aggregate above a total. And `language/ambiguity.rs` refuses a qualified outer column if any joined subquery uses the
same name bare.

**Fix.** A subquery that must become a join is computed below its sort, aggregate, window or join
(`language/correlation/places.rs`). An uncorrelated `IN` or `EXISTS` with a total is hidden from DataFusion's decorrelation,
as a correlated one is. A statement that may have an ambiguous name is planned again with a mark on each bare name, which
shows exactly which of them reached the outer query.

**Attacked.** About 45 queries by hand. In a sort key's subquery an alias had come to win over a column, and two aggregates,
keys or windows that differ only in a subquery were refused as duplicates (`language/subquery_names.rs`). Both are mended.

**Cost.** That second planning. Still refused, each with advice: a subquery in an outer join's `ON` that reads both sides;
and one in `ORDER BY` that reads a column which is not selected, beside `DISTINCT`, or whose name is an alias of a grouped
`SELECT` too.

**Attacked again.** About 170 queries against DuckDB, on one node and in stages on three. They showed
[one older wrong order](sql-sort-subquery-taken-for-a-column.md) and [some refusals](sql-sort-subquery-alias-refused.md).
