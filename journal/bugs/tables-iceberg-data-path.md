# An Iceberg table's data folder is read as plain Parquet if its log is elsewhere, though its files say that they are Iceberg's

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_distant_logs.py::test_a_folder_of_files_that_say_that_they_are_icebergs_is_refused`

**How it showed.** A folder with a file and its replacement, as `write.data.path` leaves them, was added with 5 rows for 2. The
files were made by hand, with the key that Iceberg's Java library puts in a footer.

**Cause.** The log was looked for only in and above the folder.

**Fix.** A folder is refused if one of its files has `iceberg.schema` in its footer. A single file may still be named.
[Files with no such mark](tables-log-kept-elsewhere.md) are still read.

**Cost.** An export that copies the footers' keys is refused too, and the error names the key. A table that has been added is checked
only when it is added again.
