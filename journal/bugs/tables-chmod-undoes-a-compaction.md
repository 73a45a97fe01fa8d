# `chmod`, a hard link or a rename makes a recognised compaction count twice

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_a_compaction_outlives_a_change_of_metadata`

**How it showed.** A table of 4,600 rows gave 5,700 to 8,200.

**Cause.** A compaction named its files by their fingerprints, and files that were left out were in no index. (By reading.)

**Tried.** Nothing yet.
