# Adding a table again by a path with `..` drops its options and its stream

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of a first week's work
- **Tests:** `tests/api/test_first_week.py::test_the_same_folder_by_another_spelling_keeps_its_options`, `tests/sql/test_compaction_histories.py::test_another_spelling_of_the_path_forgets_no_compaction_and_no_option`, `tests/sql/test_compaction_histories.py::test_a_table_outlives_the_folder_that_it_was_added_from`

**How it showed.** A count fell from 12,208 to 3,614.

**Cause.** Paths were compared as text.

**Fix.** Nodes compare where two paths lead, for a table's options and for its compactions. The command also resolves `..` in every path
that it sends.
