# A root with both a Delta and an Iceberg log is read by Delta's, even if that was abandoned

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of outside formats
- **Tests:** `tests/sql/test_lake_specs.py::test_a_table_that_moved_from_delta_to_iceberg_is_not_read_by_its_old_log`

**How it showed.** A table that had moved to Iceberg in place gave its old rows.

**Cause.** The first log that was found was taken. (By reading.)

**Tried.** Nothing yet.
