# A glob reads an Iceberg table's files as plain Parquet, deleted rows and all

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** review
- **Tests:** `tests/sql/test_listing.py::test_a_glob_cannot_step_around_a_tables_log`

**How it showed.** `warehouse/*/data/*.parquet` gave 5 rows of a table of 2 that pyiceberg had written.

**Cause.** The listing skipped `metadata/`, which the glob did not match, and so never saw the log.

**Fix.** A folder that may hold a log is entered whenever its parent is.
