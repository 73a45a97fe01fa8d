# DuckDB's connector, and the ODBC driver's cursors, are refused

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, and never released
- **Found by:** a tester of the fix
- **Tests:** `tests/api/test_postgres_repeatable_reads.py::test_a_read_repeats_until_its_table_changes`, `tests/api/test_postgres_repeatable_reads.py::test_a_held_cursor_outlives_its_transaction`

**How it showed.** Every query failed in DuckDB 1.5.5's `postgres_scanner` with its defaults, and in psqlODBC with `UseDeclareFetch=1`. Both work with `6bb287f8`.

**Cause.** The first fixes of [isolation levels](clients-isolation-is-not-given.md) and [cursors' options](clients-cursor-options-are-ignored.md) refused
`REPEATABLE READ` and `WITH HOLD`, which those tools send by themselves.

**Fix.** Both are honoured, at the costs that those entries give. Both tools were run again, and work. The tests send their statements without them.
