# A root with both a Delta and an Iceberg log is read by Delta's, even if that was abandoned

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of outside formats
- **Tests:** `tests/sql/test_lake_specs.py::test_a_table_that_moved_from_delta_to_iceberg_is_not_read_by_its_old_log`, `tests/sql/test_lake_identities.py::test_a_second_log_is_accepted_only_while_it_agrees`

**How it showed.** A table that had moved to Iceberg in place gave its old rows.

**Cause.** The first log that was found was taken, and a poll looked only at that one.

**Fix.** A root with two logs is refused unless they have the same files and deleted rows, or Delta's declares UniForm. A poll covers both. See [660](../660-values-of-lakes-and-text.md). No UniForm writer was at hand, so that exception is untested.

**Cost.** A poll makes one more listing. A root with two logs has both read at each change.
