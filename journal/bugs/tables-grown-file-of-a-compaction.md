# A file that grows during a compaction fails its table, and may then count twice

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, and never released
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_unsettled_folders.py::test_an_input_keeps_growing`, `tests/sql/test_unsettled_folders.py::test_an_output_grows`, `tests/sql/test_unsettled_folders.py::test_an_output_grows_by_another_file`, `tests/sql/test_unsettled_folders.py::test_a_small_input_that_is_corrected_does_not_count_twice`

**How it showed.** A line that was appended to an input or an output failed every query, even once no file shared its rows. Merging the
inputs again then gave 7,100 rows of 5,092. A small input that was written again counted twice.

**Cause.** [Such a file was refused](tables-compaction-of-an-output.md) while any file of the table was left out, and a refusal stores
nothing. Under 256 shared rows were put down to chance.

**Fix.** A file that has grown is recorded as a compaction of its former self and its new rows. One that the table had, and that is written
again with mostly the same rows, is refused however small it is.
