# `--output` writes the result of `from_unixtime` to Parquet as an integer

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](programs-output-writes-null.md)
- **Tests:** `tests/sql/test_file_types.py::test_a_parquet_output_keeps_timestamps_that_are_in_seconds`

**How it showed.** 2026-01-05 08:00 was read back as 1767600000, by Firstlight and by DuckDB.

**Cause.** Parquet has no timestamps in seconds, and Arrow's writer stores them as plain integers. The table of a
query's windows allowed for that, but an output did not.

**Fix.** They are written in milliseconds, at any depth.

**Cost.** None.

**Attacked.** By reading, and by running its test. A batch with no such column is written without a cast.
