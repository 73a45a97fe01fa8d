# A new file that is moved inside its table during a listing is missed

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_a_new_file_that_is_moved_during_the_listing_is_not_missed`

**How it showed.** In 6 of 150 tries the exact answer lacked it.

**Cause.** A name that vanished during the walk was skipped, and the listing was repeated only for files that the table already had. (By
reading.)

**Tried.** Nothing yet.
