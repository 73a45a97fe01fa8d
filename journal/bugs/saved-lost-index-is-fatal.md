# A saved table whose index is lost cannot be read, and the error's advice deletes its rows

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/faults/test_saved_table_stores.py::test_a_saved_table_outlives_its_index`, `tests/faults/test_saved_table_stores.py::test_an_added_tables_files_are_never_deleted`

**How it showed.** After the advised drop and `table add`, the collector deleted the files.

**Cause.** A known path was never indexed again, and the collector ignored added tables. (By reading.)

**Tried.** Nothing yet.
