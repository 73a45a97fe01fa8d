# In a `UNION`, or if it is computed for `date_diff`, bare text loses its offset beside a stream's or a text file's time

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/sql/test_conversions.py::test_the_text_of_a_records_time_is_that_time_outside_comparisons`

**How it showed.** `SELECT ts FROM t UNION SELECT '2024-01-01T23:00:00-05:00'` has two rows for the record that has that very
text. Writing `TIMESTAMPTZ '...'` avoids it. A parameter that is inferred to be a `TIMESTAMP` drops its offset too, as in
PostgreSQL, and so does text that is compared with `ts::DATE`.

**Cause.** Text [is moved to UTC](sql-offset-text-refused.md) only where it is compared with such a time, or is an alternative to
it. A `UNION` has no expression in which the two meet.

**Tried.** `date_diff` had the same fault, and now gives such a literal the other argument's type first. The plan is to apply
the same tracing to the inputs of a `UNION`.

**Cost.** None.

**Attacked.** About 80 queries against DuckDB and 96875c7, with dates, two literals, and the times of Parquet and JSON files.
The first fix used `coalesce`, which [a select list refuses](sql-coalesce-of-time-and-text-refused.md), and missed a literal in
parentheses. Both are mended. Computed text in `date_diff` still loses its offset. Beside a `DATE`, a literal with an offset loses its time of day, as in
DuckDB, while one without keeps it.
