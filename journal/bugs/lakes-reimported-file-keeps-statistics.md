# In Iceberg's format 1, a file that is imported again under its old path keeps its old statistics

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of outside formats
- **Tests:** `tests/sql/test_lake_specs.py::test_a_file_that_is_imported_again_has_its_new_rows`

**How it showed.** A filter on its new value counted 0 for 1.

**Cause.** Two files of one path were told apart by their sequence numbers, which are all 0 in that format.

**Fix.** Where the number is 0, the id of the snapshot that added the file takes its place.

**Cost.** None.
