# `lpad` with a negative length, a join on two functions of one column, or a huge frame fails inside the engine

- **Status:** fixed
- **Class:** 3
- **Reported as:** sql 19
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_subqueries.py::test_valid_query_does_not_fail_inside_the_engine`, `tests/sql/test_subqueries.py::test_edge_of_the_syntax_is_answered_or_refused_as_in_duckdb`

**How it showed.** The first and the last panicked. The join failed with "Projections require unique expression names".

**Cause.** DataFusion takes a negative length for a huge one, and adds a frame's offset unchecked. Every expression that
we embed in its operators had the same name.

**Fix.** Lengths are clamped at zero, embedded expressions are numbered, and an offset that is no `BIGINT` is refused,
as in DuckDB.

**Cost.** None.

**Attacked.** By running: negative lengths in `rpad`, `repeat` and `left`, a full join on three pairs of functions, and the greatest offsets in `ROWS`,
`GROUPS`, `lead`, `ntile` and `LIMIT`. All agreed with DuckDB.
