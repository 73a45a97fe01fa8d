# A continuous query does not report the records that are skipped in a table that it joins

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/sql/test_file_values.py::test_records_skipped_in_a_table_that_windows_join_are_reported`

**How it showed.** With `--skip-bad-records` on `depots`, a bad line there takes its depot's rows from every window, and
no event says so.

**Cause.** A `window` event has no `skipped_records`. [Batch answers now count such
tables](tables-skipped-records-unreported.md).

**Tried.** Nothing yet. The plan is to count them at the submit, when the joined tables are pinned, and to put the count
in each window.

**Cost.** None.
