# Inside a list or a row, the two zeros differ and NaN is not NaN

- **Status:** open
- **Class:** 2
- **Reported as:** sql 18
- **Tests:** `tests/sql/test_values.py::test_zeros_and_nans_keep_their_meaning`

**How it showed.** Each of the test's queries gives a value that DuckDB or PostgreSQL does not, with no error.

**Cause.** Not confirmed yet.

**Tried.** Nothing yet.

**Cost.** None.
