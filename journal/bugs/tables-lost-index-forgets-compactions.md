# A compaction counts twice once its table is added again without its index

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** the author of [a related fix](tables-unreachable-index-forgets-compactions.md)
- **Tests:** `tests/sql/test_unsettled_folders.py::test_a_compaction_outlives_the_index`, `tests/sql/test_unsettled_folders.py::test_a_compaction_that_only_a_lost_index_knew_is_refused`

**How it showed.** With the index deleted or damaged, `table add` made 4,042 rows 6,056.

**Cause.** Only the index records which files are held back, and a first version recognises only a merge of neighbouring files.

**Fix.** A first version [traces its files to each other](../696-compactions-that-nobody-saw-start.md). If that does not find what the catalog's warning
says was held back, the add is refused until `--reset`.

**Cost.** A first `table add` decodes the first batch of up to 64 files. Not measured.
