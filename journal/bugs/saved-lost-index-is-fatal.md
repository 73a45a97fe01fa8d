# A saved table whose index is lost cannot be read, and the error's advice deletes its rows

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/faults/test_saved_table_stores.py::test_a_saved_table_outlives_its_index`, `tests/faults/test_saved_table_stores.py::test_an_added_tables_files_are_never_deleted`, `tests/faults/test_sealed_tables.py::test_a_node_makes_an_index_again_that_only_the_planner_still_has`, `tests/faults/test_sealed_tables.py::test_a_saved_tables_files_cannot_be_added_even_through_a_link`, `tests/faults/test_sealed_tables.py::test_the_files_of_a_dropped_table_stay_while_an_earlier_releases_added_table_reads_them`

**How it showed.** After the advised drop and `table add`, the collector deleted the files.

**Cause.** A known path was never indexed again, and the collector ignored added tables.

**Fix.** A node that misses the index makes it again from the sealed list. `table add` refuses a path below `saved/`, and the collector spares files that were added earlier.

**Cost.** Deleting a saved table lists the catalog.
