# A length of time in a Parquet `--output` is an integer to other readers

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_an_output_reads_back_in_duckdb_as_it_was_computed`

**How it showed.** DuckDB read two hours as 7200000000.

**Cause.** It is written as Arrow's duration, for which Parquet has no type. (By reading.)

**Tried.** Nothing yet.
