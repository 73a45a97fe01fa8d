# A cast in a filter can skip blocks that match, or be optimised away

- **Status:** open
- **Class:** 2
- **Reported as:** sql 17
- **Tests:** `tests/sql/test_values.py::test_a_cast_in_a_filter_is_honoured`

**How it showed.** Each of the test's queries gives a value that DuckDB or PostgreSQL does not, with no error.

**Cause.** Not confirmed yet.

**Tried.** Nothing yet.

**Cost.** None.
