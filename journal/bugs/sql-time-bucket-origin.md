# `time_bucket` starts its buckets on the wrong day when its width is a parameter or an alias

- **Status:** open
- **Class:** 2
- **Reported as:** sql 11
- **Tests:** `tests/sql/test_values.py::test_time_bucket_of_a_parameter_starts_weeks_on_monday`

**How it showed.** Each of the test's queries gives a value that DuckDB or PostgreSQL does not, with no error.

**Cause.** Not confirmed yet.

**Tried.** Nothing yet.

**Cost.** None.
