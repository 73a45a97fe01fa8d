# Some functions give a wrong value, such as `extract(minute FROM a - b)`

- **Status:** open
- **Class:** 2
- **Reported as:** sql 14
- **Tests:** `tests/sql/test_values.py::test_functions_give_their_usual_values`

**How it showed.** Each of the test's queries gives a value that DuckDB or PostgreSQL does not, with no error.

**Cause.** Not confirmed yet.

**Tried.** Nothing yet.

**Cost.** None.
