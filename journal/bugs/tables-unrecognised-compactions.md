# Rows count twice during a folder's compaction that changes a value, copies one file, or is in a large partition

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** `tests/sql/test_unrecognised_compactions.py::test_a_compaction_that_is_under_way_doubles_no_row`, `tests/sql/test_unsettled_folders.py::test_a_compaction_whose_rows_are_all_the_same`, `tests/sql/test_unsettled_folders.py::test_an_input_goes_before_a_merge_of_distant_files_is_seen`

**How it showed.** [The guide to tables](../../docs/tables.md#compactions) admits it. The same goes for an input that is restored after all were deleted, and
an output whose rows are all the same, which is the price of [not hiding such an append](tables-new-rows-pass-for-a-compaction.md).

A table stores no version while it is refused, so the files that arrive meanwhile are all new to one check. In 72 random histories with late
deletions, split outputs and skipped checks, 152 of 1,625 queries counted rows twice, and 112 were refused. `6bb287f8` had 853 wrong.
The large partition has no test.

**Cause.** A compaction is recognised by guesses, each of which has limits. (By reading.)

**Tried.** [Three more kinds are recognised](../696-compactions-that-nobody-saw-start.md): a first output at `table add`, a merge of distant files that has
already lost an input, and one of equal rows once an input has gone. A copy of one file, and an output with other values, leave the same bytes
as an append. A large partition is still not traced. Those that are recognised now [refuse queries](../841-only-the-owner-knows-a-compaction.md) by default; refusing these too would refuse ordinary appends.
