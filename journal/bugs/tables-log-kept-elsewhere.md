# A Delta Lake or Iceberg table whose log is kept elsewhere is read as plain Parquet, deleted rows and all, unless its files are marked as Iceberg's

- **Status:** no bug
- **Class:** 2
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_distant_logs.py::test_a_folder_is_read_whole_whatever_a_distant_delta_log_says_of_its_files`

**How it showed.** A Delta log in another folder added two files by their absolute paths, and removed one. Their folder was
counted as 5 rows, for 2. The log and the files were made by hand.

**Cause.** The log points to the files, and nothing points back.

**Tried.** [Files whose footers name Iceberg](tables-iceberg-data-path.md) are now refused. For the rest no fix is possible: the test's
folder is, byte for byte, also a plain table of 5 rows, which must be read. Only a log that may be on any machine tells the two
apart. Field ids and names with a UUID prove nothing, since writers of plain Parquet use both.

**Decided.** This is no bug: a folder of Parquet was asked for, and that is what it holds. Add such a table by the root that holds its log.
