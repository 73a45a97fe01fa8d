# A table's damaged index is not made again

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_a_damaged_index_is_made_again`

**How it showed.** Every query was refused until the table was added again.

**Cause.** The failure is permanent, though the catalog has the table's definition. (By reading.)

**Tried.** Nothing yet.
