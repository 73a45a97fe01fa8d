# Checksum files beside a small table's data make it up to a minute stale

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_a_table_of_600_files_is_compared_with_its_folder_for_every_query`

**How it showed.** A table of 600 files, each with an `.md5`, lacked a new file.

**Cause.** Files that are no data count towards the limit of 1,000.

**Fix.** Only data files count, as long as the folder has at most 4,000 names.

**Cost.** Each query of such a table now lists it.
