# A time in CSV or JSON loses its digits after the microsecond

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/sql/test_csv.py::test_times_that_differ_in_their_nanoseconds_stay_different`, `tests/sql/test_text_times.py::test_the_inferred_type_holds_every_time`, `tests/sql/test_text_times.py::test_a_declared_type_holds_a_time_or_refuses_it`, `tests/sql/test_text_times.py::test_a_time_beyond_the_inference_sample_is_not_altered`, `tests/sql/test_text_times.py::test_a_stream_accepts_nanoseconds_and_keeps_them_if_it_is_told_to`

**How it showed.** Two times that pandas wrote, one nanosecond apart, counted as one distinct value. So did two partition
folders, and two values of a declared `TIME`.

**Cause.** Text had one type of timestamp, in microseconds, and its parser dropped further digits.

**Fix.** Inference chooses microseconds if they hold every time that it saw, or else nanoseconds if those do, or else text
(`text/inference.rs`). A time that its column cannot hold makes its record bad, whether the type was inferred or declared.
A schema may say `TIMESTAMP_NS` or `TIME_NS`, as in DuckDB.

A stream's columns are always declared, and a `TIMESTAMP` there still keeps six digits, as PostgreSQL's does. Go's and Java's
clocks give nine, so a refusal would reject every record of senders that work today. Any column but the event time may be
a `TIMESTAMP_NS`.

**Cost.** A table with nanoseconds under a declared `TIMESTAMP` must be added again with `TIMESTAMP_NS`. One whose types an
older build inferred must just be added again. Until then its queries fail, or count those records as skipped. A column that has both
nanoseconds and 9999-12-31 is now text. Each time is scanned once more, which was not measured.
