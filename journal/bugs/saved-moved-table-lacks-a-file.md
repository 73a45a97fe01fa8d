# After a move, a saved table that lacks a file is answered without it

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_saved_table_files.py::test_a_saved_table_that_lacks_a_file_is_never_answered_without_it`, `tests/faults/test_sealed_tables.py::test_no_file_comes_or_goes_when_an_index_or_a_list_is_lost`, `tests/faults/test_sealed_tables.py::test_the_migration_does_not_seal_a_table_that_lacks_a_file`

**How it showed.** The count was 298,084 of 400,000, with no warning.

**Cause.** At a new path the folder was indexed afresh, and compared with nothing.

**Fix.** The sealed list names its folder within the store, so a move indexes nothing again. See [the decision](../620-sealed-tables.md).

**Cost.** Format 6.
