# Python drops a data frame's index of dates or labels unless it has a name

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of a first week's work
- **Tests:** `tests/api/test_first_week.py::test_an_index_of_data_is_kept_or_warned_of`, `tests/api/test_first_week.py::test_unnamed_levels_of_an_index_get_names_that_no_column_has`

**How it showed.** `upload_table` saved only the other columns, with no warning.

**Cause.** Every unnamed index was taken for row numbers.

**Fix.** Only one unnamed level of integers is, since filtering or sorting a frame leaves such an index. Any other becomes `index`, or `level_0` and
so on, as with `reset_index`. Such frames now give one more column.
