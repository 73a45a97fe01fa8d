# Rows count twice during a folder's compaction that changes a value, copies one file, is under way at `table add`, or is in a large partition

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** `tests/sql/test_unrecognised_compactions.py::test_a_compaction_that_is_under_way_doubles_no_row`

**How it showed.** [The guide to tables](../../docs/tables.md#compactions) admits it. The large partition has no test.

**Cause.** A compaction is recognised by guesses, each of which has limits. (By reading.)

**Tried.** Nothing yet.
