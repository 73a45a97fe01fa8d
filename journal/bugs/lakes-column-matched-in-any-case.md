# An Iceberg column gets the values of another whose name differs only in case

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of outside formats
- **Tests:** `tests/sql/test_lake_specs.py::test_a_new_iceberg_column_is_null_in_older_files`, `tests/sql/test_lake_specs.py::test_a_dropped_column_of_an_imported_file_stays_dropped`

**How it showed.** A new `KG` had the values of `kg`, even after that was dropped.

**Cause.** After matching by id, the reader fell back to names in any case. (By reading.)

**Tried.** Nothing yet.
