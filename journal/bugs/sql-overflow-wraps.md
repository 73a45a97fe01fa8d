# Arithmetic on constants that the optimiser makes, and a window's sum of decimals, wrap around

- **Status:** open
- **Class:** 2
- **Reported as:** sql 16
- **Tests:** `tests/sql/test_values.py::test_overflow_is_an_error`

**How it showed.** Each of the test's queries gives a value that DuckDB or PostgreSQL does not, with no error.

**Cause.** Not confirmed yet.

**Tried.** Nothing yet.

**Cost.** None.
