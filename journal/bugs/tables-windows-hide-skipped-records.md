# A continuous query does not report the records that are skipped in a table that it joins

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_file_values.py::test_records_skipped_in_a_table_that_windows_join_are_reported`

**How it showed.** With `--skip-bad-records` on `depots`, a bad line there takes its depot's rows from every window, and
no event says so.

**Cause.** A `window` event had no `skipped_records`. [Batch answers now count such
tables](tables-skipped-records-unreported.md).

**Fix.** They are counted when the query is loaded, from its copy of the joined rows, and each window has the count as
`skipped_records`. The command, Python and the page show it.

**Cost.** None.

**Attacked.** By reading the command and Python. [The command's CSV](clients-csv-windows-hide-omissions.md) did not show the count.
