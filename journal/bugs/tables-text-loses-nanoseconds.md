# A time in CSV or JSON loses its digits after the microsecond

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_csv.py::test_times_that_differ_in_their_nanoseconds_stay_different`, `tests/sql/test_text_times.py::test_the_inferred_type_holds_every_time`, `tests/sql/test_text_times.py::test_a_declared_type_keeps_as_many_digits_as_it_holds`, `tests/sql/test_text_times.py::test_nanoseconds_are_compared_exactly_with_a_written_time`, `tests/sql/test_text_times.py::test_a_time_beyond_the_inference_sample_is_not_altered`, `tests/sql/test_text_times.py::test_a_stream_accepts_nanoseconds_and_keeps_them_if_it_is_told_to`

**How it showed.** Two times that pandas wrote, one nanosecond apart, counted as one distinct value. So did two partition
folders.

**Cause.** Text had one type of timestamp, in microseconds, and its parser dropped further digits.

**Fix.** Inference chooses microseconds if they hold every time that it saw, or else nanoseconds if those do, or else text
(`text/inference.rs`). A time that an inferred type cannot hold makes its record bad.

A declared `TIMESTAMP` or `TIME`, of a table or a stream, still keeps six digits, as a declared `DECIMAL(10,2)` keeps two places.
Go's and Java's clocks give nine, and DuckDB and PostgreSQL accept them. A schema may say `TIMESTAMP_NS` or `TIME_NS`, as in DuckDB,
for any column but a stream's event time.

**Attacked.** The first fix made such a time a bad record under a declared `TIMESTAMP`, which refused tables that had worked. That is
undone. On an inferred column, `seen = TIMESTAMP '...123456789'` matched the row with `.123456`, and `seen < '9999-12-31'` failed, as both
did on Parquet's nanoseconds. `language/nanoseconds.rs` mends both. [A far date in another column](sql-nanoseconds-meet-far-dates.md)
still fails in a `UNION` or `coalesce`. `time_bucket`, `date_trunc`, `extract` and differences gave what they did before.

**Cost.** A table with nanoseconds whose types an older build inferred must be added again. Until then its queries fail, or count
those records as skipped. A column that has both nanoseconds and 9999-12-31 is now text. Each time of an inferred column is scanned
once more, which was not measured.
