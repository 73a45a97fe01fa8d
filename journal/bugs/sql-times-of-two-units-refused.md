# A Parquet column of times of day cannot be compared with a `TIME`, unless it is in microseconds

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_file_values.py::test_a_time_of_day_in_any_unit_meets_a_time`, `tests/sql/test_rare_forms.py::test_times_of_day_in_two_units_meet_anywhere`

**How it showed.** `WHERE t > TIME '12:00:00'` failed with "Cannot infer common argument type" on a frame of Polars, whose times are in nanoseconds,
and on a file with milliseconds. So did `BETWEEN`, `IN`, `coalesce`, `UNION ALL` and a parameter on the PostgreSQL port. Bare text, or `t::TIME`, works.

**Cause.** Coercion finds no common type for times of day in two units.

**Fix.** Times of day meet in the finer of their units.

**Cost.** None.
