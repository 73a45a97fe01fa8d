# `WHERE day = 2` misses the folder `day=2` if its files store another day

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 22
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_file_values.py::test_a_partition_folder_wins_over_a_stored_column_in_every_format`

**How it showed.** The stored value won in Parquet and CSV, even a NULL, but not in JSON.

**Cause.** Each format decided for itself.

**Fix.** The folder wins in every format, for values and for statistics, as in Hive and DuckDB.

**Cost.** A table whose files disagree with their folders must be added again.

**Attacked.** Polars' and DuckDB's partitions that also store their columns (dates, times, booleans, floats, NULL,
the empty string) were read rightly, but for the text `NULL`, whose folder is that of a NULL. A stored time below
`d=2026-01-05` now reads as midnight, and a stored date below `month=01` is refused by name.
