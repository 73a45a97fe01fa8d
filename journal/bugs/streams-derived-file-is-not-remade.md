# A damaged `empty.parquet`, or file of a table of windows, makes its table unreadable

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/faults/test_store_copies.py::test_a_damaged_file_that_can_be_made_again_is`

**How it showed.** One flipped bit failed every query, with the advice to restore a backup.

**Cause.** These files hold nothing that could not be made again, but are made only once.

**Fix.** A damaged `empty.parquet` is written again. So is a file of windows whose footer fails its checksum. Damage to such a file's rows is
[found only by the query](streams-damaged-rows-of-windows.md).

**Cost.** None while the files are sound.
