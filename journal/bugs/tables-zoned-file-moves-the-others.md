# One Parquet file with zoned times moves the hours and days of a table's other files

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of a first week's work
- **Tests:** `tests/api/test_first_week.py::test_a_zoned_file_does_not_move_other_files_times`, `tests/sql/test_mixed_zones.py::test_the_older_files_decide_whatever_their_names`

**How it showed.** In New York, an old 10:00 became 05:00.

**Cause.** Dates and local times were widened to the zoned type, and their numbers read as UTC.

**Fix.** The column keeps the kind that it had in the table's previous version, or else that of its first file (`parquet/mixed_zones.rs`).
Files of the other kind [can be read only in UTC](tables-zone-moves-the-other-kind-of-file.md). See [journal 641](../641-conversions-that-nobody-wrote.md).

**Cost.** The index lists such columns, from format 6.
