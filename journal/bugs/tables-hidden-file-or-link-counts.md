# A hidden file with `=` in its name, or a hard link, is counted

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_hidden_files_and_links_are_left_out`

**How it showed.** `_scans_day=2.parquet` was read, and a linked file counted twice.

**Cause.** The exception for partition folders applies to files too, and only symbolic links are resolved. (By reading.)

**Tried.** Nothing yet.
