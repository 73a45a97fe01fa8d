# A compaction of an earlier compaction's output drops rows, or counts them twice

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_a_compaction_of_an_earlier_output`, `tests/sql/test_changing_folders.py::test_two_levels_of_compaction`, `tests/sql/test_changing_folders.py::test_two_compactions_of_one_partition`

**How it showed.** A table of 3,300 rows gave 2,100 or 5,400.

**Cause.** Each compaction was settled by itself. Nothing checked that a file which was left out had its rows in one that was taken. (By
reading.)

**Tried.** Nothing yet.
