# Without a sample, a sum has a finite interval until the block with its NaN is read

- **Status:** open
- **Class:** 2
- **Reported as:** samples 10
- **Tests:** `tests/sql/test_unseen_blocks.py::test_a_nan_in_an_unread_block_leaves_no_finite_interval`

**How it showed.** One NaN in a million values, with `--sample off`: the job stops at the sum of the numbers, where the
exact answer is NaN.

**Cause.** Parquet's bounds leave NaN out, and few writers count them. Such a table's index is just that of one with no NaN.

**Tried.** Taking a float column to have no bound unless its file counts NaNs would end this, and also every interval from
blocks on a sum of doubles.

**Cost.** None yet.
