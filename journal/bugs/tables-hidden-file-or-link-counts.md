# A hidden file with `=` in its name, or a hard link, is counted

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_hidden_files_and_links_are_left_out`

**How it showed.** `_scans_day=2.parquet` was read, and a linked file counted twice.

**Cause.** The exception for partition folders applies to files too, and only symbolic links are resolved.

**Fix.** Only a folder is unhidden by an `=`. A new hard link to a file of the same partition is left out, with a warning.
[Links that the table is first added with](../695-asking-about-doubtful-files.md#hard-links) all count, as copies do.

**Cost.** None that was measured.
