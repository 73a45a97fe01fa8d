# A table's damaged index is not made again

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_changing_folders.py::test_a_damaged_index_is_made_again`

**How it showed.** Every query was refused until the table was added again.

**Cause.** The failure is permanent, though the catalog has the table's definition.

**Fix.** The node indexes the source again, and stores the result if it has the same version, which is a digest of the index. Any other
result is dropped, and the error still says to add the table again. Only the lost index knew which files were held back, so a guess could
count rows twice.

**Cost.** Until then, each query of a table that has changed indexes it in vain.
