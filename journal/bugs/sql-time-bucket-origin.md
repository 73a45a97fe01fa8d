# `time_bucket` starts weeks on Saturday, or months on the 3rd, unless its width is a plain literal

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 11
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_values.py::test_time_bucket_of_a_parameter_starts_weeks_on_monday`, `tests/sql/test_conversions.py::test_functions_of_times_have_their_usual_values`

**How it showed.** With `timedelta(days=7)` as a parameter, weeks began on Saturday. With `INTERVAL '1 yr'`, or a month
given through an alias, buckets began on the 3rd.

**Cause.** A macro chose the origin by looking for "mon" or "year" in the text of the width.

**Fix.** `time_bucket` is a function of our own (`language/times.rs`), which looks at the width's value. The width may now
be a column, and the time may be after 2262.

**Cost.** The result is in microseconds, as in DuckDB, and not in nanoseconds. Its speed was not measured.

**Attacked.** Widths as text, as NULL, as zero and as an expression, over dates and timestamps of each unit, against
DuckDB. No bucket was wrong.
