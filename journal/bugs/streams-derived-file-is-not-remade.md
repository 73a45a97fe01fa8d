# A damaged `empty.parquet`, or file of a table of windows, makes its table unreadable

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/faults/test_store_copies.py::test_a_damaged_file_that_can_be_made_again_is`

**How it showed.** One flipped bit failed every query, with the advice to restore a backup.

**Cause.** These files hold nothing that could not be made again, but are made only once. (By reading.)

**Tried.** Nothing yet.
