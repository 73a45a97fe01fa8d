# After a move, a saved table that lacks a file is answered without it

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_saved_table_files.py::test_a_saved_table_that_lacks_a_file_is_never_answered_without_it`

**How it showed.** The count was 298,084 of 400,000, with no warning.

**Cause.** At a new path the folder was indexed afresh, and compared with nothing. (By reading.)

**Tried.** Nothing yet.
