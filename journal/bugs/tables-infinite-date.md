# A query that returns DuckDB's infinite date fails

- **Status:** fixed
- **Class:** 5
- **Reported as:** tables 30
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_file_values.py::test_duckdbs_infinite_date_is_read_as_a_very_distant_one`

**How it showed.** It failed with "could not write the answer".

**Cause.** DuckDB stores the largest integer, which is beyond the calendar.

**Fix.** In an answer's own columns those numbers become the ends of the years 1 to 9999, as in DuckDB's Python client.
Inside a list or a struct, and in a text output, they are still an error.

**Cost.** None.

**Attacked.** By reading only. The answer does not tell infinity from a true 9999-12-31. Filters and groups do, since
only the finished answer is changed, and the SQL guide says so.
