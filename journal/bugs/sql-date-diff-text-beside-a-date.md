# `date_diff` of a `DATE` and a text literal keeps the literal's time of day

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_conversions.py::test_date_diff_reads_text_as_the_other_time_s_type`

**How it showed.** `date_diff('hour', DATE '2024-01-01', '2024-01-02 05:00:00')` was 29. In DuckDB it is 24, as it was here if the
literal had an offset.

**Cause.** Each argument was cast to `TIMESTAMP` on its own.

**Fix.** A literal takes the other argument's type (`language/untyped_text.rs`). Computed text, which DuckDB refuses, stays a timestamp.

**Cost.** None.

**Attacked.** By its author, against DuckDB. The units `week`, `quarter` and `millisecond` got "Invalid function 'date_diff'", and
are now answered. Other units, and two values of `TIME`, are still refused.
A second reader held the new units against DuckDB on 1,600 pairs of times, on both sides of 1970, and found no difference.
