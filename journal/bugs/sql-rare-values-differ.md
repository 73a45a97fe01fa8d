# A backward `list_slice` whose step is not a plain number, and rare spellings of an interval, differ from DuckDB's

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL and files
- **Tests:** `tests/sql/test_functions.py::test_rarer_functions`, `tests/sql/test_functions.py::test_the_rarest_forms`

**How it showed.** `list_sum` is a `DOUBLE`, so `list_sum([1, 2]) // 2` is 1.5 and `list_sum([0.1, 0.2]) = 0.3` is false.
`list_slice([1, 2], 3, 1, -1)` is empty. `TIME '10:00:00.27'` as text ends in `.270`. `TRY_CAST('1 day ago' AS INTERVAL)` is NULL.

**Cause.** DataFusion's functions and Arrow's casts are used as they are.

**Tried.** Those four cases are mended. `list_sum` of integers or decimals is an exact decimal of 38 digits. A slice with a negative literal step is the forward
slice, reversed. A `TIME` as text has no trailing zeros in its fraction. A cast to `INTERVAL` reads `ago` after a unit.
The commoner cases were fixed before, for [text](sql-functions-of-text-differ.md) and [times](sql-digits-read-as-a-time.md).

A step that is computed or cast is still left to DataFusion, and an interval such as `'1 quarter'` to Arrow, whose `TRY_CAST` gives NULL.
Nothing was built for those.

**Cost.** Those sums have another type, and fail beyond 38 digits.

**Attacked.** A tester compared about 60 sums, slices, intervals and times as text with DuckDB and the build before, and found no new wrong answer that matters.
`'.5 day ago'` is now read, where DuckDB gives NULL, and `'1h30m'` is another spelling that gives NULL here. The literal `INTERVAL '1 day ago'`, and a step or a
bound beyond 32 bits, are still refused.
