# A time in CSV or JSON loses its digits after the microsecond

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/sql/test_csv.py::test_times_that_differ_in_their_nanoseconds_stay_different`

**How it showed.** Two times that pandas wrote, one nanosecond apart, count as one distinct value. DuckDB and PostgreSQL
also keep only microseconds, but Parquet's nanoseconds are kept here.

**Cause.** Text has one type of timestamp, in microseconds, and its parser drops further digits. Declaring the column
as `VARCHAR` keeps them.

**Tried.** Nothing yet. The plan is to infer nanoseconds where a value has them. That type ends at 2262, so a column that
also has 9999-12-31, as SQL Server's exports often do, must then become text.

**Cost.** None.
