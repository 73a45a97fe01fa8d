# Adding a table again takes in half of a text file that is being written

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_adding_a_table_again_takes_no_part_of_a_file_that_is_being_written`, `tests/sql/test_compaction_histories.py::test_adding_a_table_again_takes_no_half_line_of_its_only_file`

**How it showed.** The exact answer had 20 for 20000.

**Cause.** The test for a writer was skipped for a path that was in the table.

**Fix.** Every new or changed file is tested for a writer. A table whose files are all open is still added, but not with one that it had
before and that now stops within a line.
