# A new file that is moved between the requests of a store's listing is missed

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** the author of [the fix for disks](tables-moved-new-file-is-missed.md)
- **Tests:** `tests/sql/test_unsettled_folders.py::test_a_new_file_that_is_moved_between_two_pages_of_a_listing`

**How it showed.** In an S3 folder of over 1,000 keys, a file was moved from the second page to the first, and the exact answer lacked it.
By reading, HDFS can do the same between two folders, and so can a disk whose folders are never still, though rarely.

**Cause.** A listing of several requests is repeated only if it lacks a file that the table had.

**Tried.** Nothing yet. [A store has no stamp](../601-choosing-a-folders-files-together.md#listing) that tells whether a folder has changed.
