# A parameter in a `UNION` or beside `sqrt`, a cast beside a catalog function, `a < b BETWEEN` and a constant `GROUP BY ALL` give other values

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_on_the_postgres_port`, `tests/sql/test_exact_rows.py::test_gives_duckdbs_rows_or_is_refused`

**How it showed.** `SELECT 2.7::int, current_schema()` gave 2, a parameter was rounded or sorted as text, and two forms had other rows than
in DuckDB.

**Cause.** Not traced.

**Tried.** The parameter under `ALL` is no longer rounded, since [no compared text is](sql-text-is-rounded-beside-a-decimal.md). The rest has not
been tried.
