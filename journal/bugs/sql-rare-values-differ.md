# `list_sum`, a backward `list_slice`, a time's fraction as text and rare spellings of an interval differ from DuckDB's

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL and files
- **Tests:** `tests/sql/test_functions.py::test_rarer_functions`

**How it showed.** `list_sum` is a `DOUBLE`, so `list_sum([1, 2]) // 2` is 1.5 and `list_sum([0.1, 0.2]) = 0.3` is false.
`list_slice([1, 2], 3, 1, -1)` is empty. `TIME '10:00:00.27'` as text ends in `.270`. `TRY_CAST('1 day ago' AS INTERVAL)` is NULL.

**Cause.** DataFusion's functions and Arrow's casts are used as they are.

**Tried.** The commoner cases were fixed, for [text](sql-functions-of-text-differ.md) and [times](sql-digits-read-as-a-time.md).
Nothing was built for these, each of which needs a kernel of its own.

**Cost.** None.
