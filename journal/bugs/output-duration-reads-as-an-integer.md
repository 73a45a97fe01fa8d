# A length of time in a Parquet `--output` is an integer to other readers

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_an_output_reads_back_in_duckdb_as_it_was_computed`

**How it showed.** DuckDB read two hours as 7200000000.

**Cause.** It is written as Arrow's duration, for which Parquet has no type.

**Fix.** A Parquet output refuses a duration, at any depth, and names `epoch()`. A saved table still holds one, since only we read it.
[Parquet's `INTERVAL` cannot stand in](../695-asking-about-doubtful-files.md#lengths-of-time).

**Cost.** Those who read such an output with Arrow must change their query. The refusal comes with the first part, and not at the submit.
