# A PostgreSQL parameter can be ranked as text, lose digits, or lose its escapes

- **Status:** open
- **Class:** 2
- **Reported as:** sql 15
- **Tests:** `tests/sql/test_values.py::test_postgres_parameter_keeps_its_meaning`

**How it showed.** Each of the test's queries gives a value that DuckDB or PostgreSQL does not, with no error.

**Cause.** Not confirmed yet.

**Tried.** Nothing yet.

**Cost.** None.
