# Python drops a data frame's index of dates or labels unless it has a name

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of a first week's work
- **Tests:** `tests/api/test_first_week.py::test_an_index_of_data_is_kept_or_warned_of`

**How it showed.** `upload_table` saved only the other columns, with no warning.

**Cause.** Every unnamed index is taken for row numbers. (By reading.)

**Tried.** Nothing yet.
