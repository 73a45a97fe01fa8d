# Windows that are printed as CSV do not mention skipped or late records

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](tables-windows-hide-skipped-records.md)
- **Tests:** `tests/sql/test_file_values.py::test_windows_that_are_printed_as_csv_mention_skipped_records`

**How it showed.** `watch --format csv` of a query that joins a table with a bad record said nothing of it, although a
batch answer in CSV does.

**Cause.** Both counts were only in a window's heading, which CSV lacks.

**Fix.** They go to standard error.

**Cost.** None.

**Attacked.** By reading, and by running its test. The notes go to standard error, so the CSV is unchanged.
