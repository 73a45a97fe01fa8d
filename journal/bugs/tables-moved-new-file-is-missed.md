# A new file that is moved inside its table during a listing is missed

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_a_new_file_that_is_moved_during_the_listing_is_not_missed`, `tests/sql/test_compaction_histories.py::test_a_file_that_never_stops_moving_is_not_dropped`

**How it showed.** In 6 of 150 tries the exact answer lacked it.

**Cause.** A name that vanished during the walk was skipped, and the listing was repeated only for files that the table already had.

**Fix.** A listing on a disk [reads again each folder that changed meanwhile](../601-choosing-a-folders-files-together.md#listing), for
polls, snapshots and programs' inputs alike. On HDFS, and for over 1,000 keys in S3, a listing takes several requests, and by reading it can
still miss a new file that is moved between them.

**Cost.** Two more `stat` calls a folder. One that has just changed is read again until it has been still for 10 ms, or 64 times. While
files keep leaving it, that may take a second. Not measured.
