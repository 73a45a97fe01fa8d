# A backward `list_slice` whose step is not a plain number, and rare spellings of an interval, differ from DuckDB's

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL and files
- **Tests:** `tests/sql/test_functions.py::test_rarer_functions`, `tests/sql/test_functions.py::test_the_rarest_forms`, `tests/sql/test_functions.py::test_slices_with_computed_steps_cannot_double_the_plan_without_end`

**How it showed.** `list_sum` is a `DOUBLE`, so `list_sum([1, 2]) // 2` is 1.5 and `list_sum([0.1, 0.2]) = 0.3` is false.
`list_slice([1, 2], 3, 1, -1)` is empty. `TIME '10:00:00.27'` as text ends in `.270`. `TRY_CAST('1 day ago' AS INTERVAL)` is NULL.

**Cause.** DataFusion's functions and Arrow's casts are used as they are.

**Tried.** Those four cases are mended. `list_sum` of integers or decimals is an exact decimal of 38 digits. A slice with a negative literal step is the forward
slice, reversed. A `TIME` as text has no trailing zeros in its fraction. A cast to `INTERVAL` reads `ago` after a unit.
The commoner cases were fixed before, for [text](sql-functions-of-text-differ.md) and [times](sql-digits-read-as-a-time.md).

A step that is computed or cast was at first left to DataFusion, and an interval such as `'1 quarter'` to Arrow, whose `TRY_CAST` gives NULL.
The fix below, which came after the attack, mends those.

**Cost.** Those sums have another type, and fail beyond 38 digits.

**Attacked.** A tester compared about 60 sums, slices, intervals and times as text with DuckDB and the build before, and found no new wrong answer that matters.
`'.5 day ago'` is now read, where DuckDB gives NULL, and `'1h30m'` is another spelling that gives NULL here. The literal `INTERVAL '1 day ago'`, and a step or a
bound beyond 32 bits, are still refused.

**Fix.** A slice whose step is computed or cast chooses its direction in each row. Text that Arrow cannot read as an interval is split into its terms,
which are added up (`language/clocks.rs`). That reads quarters, millennia, `'1h30m'`, `'@ 1 day'` and a unit that comes twice.
Of 51 odd spellings that were compared with DuckDB, three still differ. `ago` after a clock, which DuckDB ignores, and over 292 years of hours, which
the type cannot hold, fail a cast and give NULL in a `TRY_CAST`. Halves of a microsecond are added before they are rounded.

**Cost of that.** Text is parsed twice when it is cast to an interval. About five slices with computed steps, one inside another, are refused.

**Attacked again.** A tester compared 130 queries of slices and about 60 spellings of an interval with DuckDB and the build before. None that was right has become wrong or refused.
`'1.h'` and `'1 day 10:00:00Z'` still give NULL, and `'.5h'` is read, where DuckDB gives NULL.
