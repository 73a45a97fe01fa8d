# Adding a table again while the store refuses its index forgets a compaction

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_adding_a_table_again_while_its_index_is_out_of_reach_forgets_no_compaction`

**How it showed.** 4,006 rows became 6,009.

**Cause.** Any failure to read the former index was taken for its absence.

**Fix.** A failure that may pass now fails the add. Only an index that is lost or damaged is done without, and its compactions are then
still forgotten.
