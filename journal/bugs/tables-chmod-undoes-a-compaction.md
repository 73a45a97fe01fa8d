# `chmod`, a hard link or a rename makes a recognised compaction count twice

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_a_compaction_outlives_a_change_of_metadata`, `tests/sql/test_compaction_histories.py::test_an_input_is_restored`, `tests/sql/test_compaction_histories.py::test_an_output_is_renamed_by_a_copy_and_a_deletion`, `tests/sql/test_compaction_histories.py::test_an_output_comes_just_as_its_inputs_are_touched`, `tests/sql/test_compaction_histories.py::test_an_input_that_grows_after_it_was_merged_is_refused`

**How it showed.** A table of 4,600 rows gave 5,700 to 8,200.

**Cause.** A compaction named its files by their fingerprints, and files that were left out were in no index.

**Fix.** A compaction keeps a digest of each file's bytes, by which a touched, renamed, copied or restored file is known again. One that
format 5 stored goes by name and size until its first check.

**Cost.** Both sides of a compaction are read once more; not measured.
