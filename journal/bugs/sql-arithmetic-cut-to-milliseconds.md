# Arithmetic on a Parquet timestamp in milliseconds is cut to milliseconds

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL and files
- **Tests:** `tests/sql/test_functions.py::test_arithmetic_on_milliseconds_keeps_microseconds`

**How it showed.** `date_trunc('day', t) + INTERVAL 1 DAY - INTERVAL 1 MICROSECOND` ended in .999000. The default of `lag`, a
percentile and a `RANGE` offset were cut too.

**Cause.** The result had the column's own unit.

**Fix.** Such a time is cast to microseconds first (`language/arithmetic.rs`, `aggregates.rs`). A frame's offset is rounded towards the
inside of the frame (`frames.rs`).

**Cost.** Those results are sent in microseconds.

**Attacked.** A tester compared about 70 expressions over columns in milliseconds, with a zone and without, with DuckDB and the build
before the fix. Filters on them skip the same blocks, and averages of their differences still get intervals. Nothing was found.
