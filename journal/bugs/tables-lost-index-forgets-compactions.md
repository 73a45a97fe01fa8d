# A compaction counts twice once its table is added again without its index

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** the author of [a related fix](tables-unreachable-index-forgets-compactions.md)
- **Tests:** `tests/sql/test_unsettled_folders.py::test_a_compaction_outlives_the_index`

**How it showed.** With the index deleted or damaged, `table add` made 4,042 rows 6,056.

**Cause.** Only the index records which files are held back, and a first version recognises only a merge of neighbouring files.

**Tried.** Nothing yet. The record could be kept in the catalog too, or the add could demand `--reset`.
