# Without a sample, a sum has a finite interval until the block with its NaN is read, if the table is large or remote and its files do not count NaNs

- **Status:** open
- **Class:** 2
- **Reported as:** samples 10
- **Tests:** `tests/sql/test_unseen_blocks.py::test_a_nan_in_a_table_with_too_many_floats_to_read_at_once_leaves_no_finite_interval`, `tests/sql/test_unseen_blocks.py::test_a_nan_in_an_unread_block_leaves_no_finite_interval`, `tests/sql/test_unseen_blocks.py::test_a_nan_among_nulls_withholds_only_its_own_columns_intervals`

**How it showed.** One NaN in a million values, with `--sample off`: the job stopped at the sum of the numbers, where the
exact answer is NaN.

**Cause.** Parquet's bounds leave NaN out, and few writers count them.

**Tried.** A block that is known to hold a NaN now has an infinite upper bound (`parquet/nans.rs`). That is known from the
file's count of NaNs, which Firstlight's own writer gives. Otherwise indexing reads the floats, if the files are on a disk and the new
ones have at most 2^25 of them, shared out by size. This mends the case that was reported, and leaves every other interval as it was.

The rest has no fix that keeps both early intervals and an early start. Take an uncompressed file of N blocks with no count of NaNs, and a
copy in which the eight bytes of one value, within its block's bounds, are those of a NaN. Both are valid, and their sizes, footers and
other pages are the same. One's sum is a number, and the other's is NaN. Whatever has read a share p of the column, in indexing or in the
query, has seen the same bytes of both with a chance of 1 - p. So if it gives the first a finite interval, it gives the
second one too with that chance, and 95% intervals need p of 95%. Either the column is read first, or no sum of such doubles has an interval.
The sample's build is that first reading, and is the default. Making `table add` or `sql --table` wait for it would delay every
query, counts included, by a scan of the table on one node.

**Cost.** Indexing Parquet from other writers reads up to 256 MiB of doubles more.
