# In `date_diff` or a `UNION`, bare text loses its offset beside a stream's or a text file's time

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/sql/test_conversions.py::test_the_text_of_a_records_time_is_that_time_outside_comparisons`

**How it showed.** `date_diff('hour', ts, '2024-01-01T23:00:00-05:00')` is not 0 for the record that has that very text, as it
was in 96875c7. Writing `TIMESTAMPTZ '...'` avoids it.

**Cause.** Text [is moved to UTC](sql-offset-text-refused.md) only where it is compared with such a time, or is an alternative to
it. `date_diff` casts its arguments itself, and a `UNION` has no expression in which the two meet.

**Tried.** Nothing yet. The plan is to apply the same tracing to the inputs of a `UNION`, and before `date_diff` casts.

**Cost.** None.
