# A folder whose files are deleted or renamed many times a second fails its queries

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_unsettled_folders.py::test_a_partition_is_read_while_the_files_of_another_keep_expiring`

**How it showed.** With `--follow-removals`, and 50 CSV files a second expiring in one partition, 10 of 11 queries of another were refused.
None was at 5 a second. [The new listing](tables-moved-new-file-is-missed.md) may have made renames worse: at 50 a second, 2 queries of 40
failed, against none of 55 before. At hundreds a second, a query waited for 140 s before it failed.

**Cause.** Indexing fails if any file that it reads has gone since the listing, and is tried only eight times. A listing also fails, and is
repeated, while files keep going and any seems to have moved, as when a new file reuses an inode. (By reading.)

**Tried.** Nothing yet.
