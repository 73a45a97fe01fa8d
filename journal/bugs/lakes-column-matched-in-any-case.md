# An Iceberg column gets the values of another whose name differs only in case

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of outside formats
- **Tests:** `tests/sql/test_lake_specs.py::test_a_new_iceberg_column_is_null_in_older_files`, `tests/sql/test_lake_specs.py::test_a_dropped_column_of_an_imported_file_stays_dropped`, `tests/sql/test_lake_identities.py::test_a_column_has_none_of_the_statistics_of_its_twin`

**How it showed.** A new `KG` had the values of `kg`, even after that was dropped.

**Cause.** After matching by id, the reader and the statistics fell back to names in any case. The name mapping ignored case too.

**Fix.** In an Iceberg table, all three match exactly. Equality deletes use the same reader.

**Cost.** A column of an imported file is NULL if the name mapping has it only in another case.
