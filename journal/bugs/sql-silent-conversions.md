# Some conversions silently change a value, as when `dt > 2024-01-01` lacks its quotes

- **Status:** open
- **Class:** 2
- **Reported as:** sql 12
- **Tests:** `tests/sql/test_values.py::test_conversions_do_not_change_a_value_silently`

**How it showed.** Each of the test's queries gives a value that DuckDB or PostgreSQL does not, with no error.

**Cause.** Not confirmed yet.

**Tried.** Nothing yet.

**Cost.** None.
