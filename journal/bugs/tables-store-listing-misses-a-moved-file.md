# A new file that is moved between the requests of a store's listing is missed

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** the author of [the fix for disks](tables-moved-new-file-is-missed.md)
- **Tests:** `tests/sql/test_unsettled_folders.py::test_a_new_file_that_is_moved_between_two_pages_of_a_listing`

**How it showed.** In an S3 folder of over 1,000 keys, a file was moved from the second page to the first, and the exact answer lacked it.
By reading, HDFS can do the same between two folders, and so can a disk whose folders are never still, though rarely.

**Cause.** A listing of several requests is repeated only if it lacks a file that the table had.

**Fix.** A listing of several requests is repeated until it has every name of the one before, up to four listings. To be missed, a file
must now be moved during two listings in a row, or during the last one of a folder that keeps losing files.

**Cost.** Such a table is listed twice for each check: on S3 if it has subfolders or 1,000 keys, and on HDFS if it has subfolders. The poll of a small
table in S3 is still one request.
