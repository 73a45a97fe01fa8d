# Without a sample, a sum has a finite interval until the block with its NaN is read, if the table is large or remote and its files do not count NaNs

- **Status:** fixed
- **Class:** 2
- **Reported as:** samples 10
- **Found by:** the author of the `samples` report on `96875c7`
- **Tests:** `tests/sql/test_unseen_blocks.py::test_a_nan_in_a_table_with_too_many_floats_to_read_at_once_leaves_no_finite_interval`, `tests/sql/test_unseen_blocks.py::test_a_nan_in_an_unread_block_leaves_no_finite_interval`, `tests/sql/test_unseen_blocks.py::test_a_nan_among_nulls_withholds_only_its_own_columns_intervals`, `tests/sql/test_unseen_blocks.py::test_a_nan_leaves_no_interval_on_what_is_computed_from_it`, `tests/sql/test_unseen_blocks.py::test_floats_that_nothing_has_read_for_nans_get_no_interval`, `tests/sql/test_unseen_blocks.py::test_duckdbs_floats_get_intervals_without_being_read_for_nans`, `tests/sql/test_unseen_blocks.py::test_a_samples_build_tells_which_floats_have_no_nan`, `tests/external/test_remote_nans.py::test_a_nan_in_a_remote_table_withholds_only_its_own_columns_intervals`, `tests/external/test_remote_nans.py::test_indexing_gives_up_reading_floats_from_a_slow_store`

**How it showed.** One NaN in a million values, with `--sample off`: the job stopped at the sum of the numbers, where the
exact answer is NaN.

**Cause.** Parquet's bounds leave NaN out, and few writers count them. The estimator took a block to have none unless it
was known to have one. Interval arithmetic also lost a NaN that was known: it bounded `1 / x`, `exp(-x)` and `sin(x)`.

**Fix.** A block of floats has an upper bound only once something has shown that it holds no NaN (`Table::may_hold_nan`):

- the file's count of NaNs, which Firstlight's own writer gives;
- having bounds at all, if DuckDB 1.3 or later wrote it, since that gives none beside a NaN;
- indexing, which reads the other floats, now also in an object store, up to 4 GiB of them, shared out by the files' sizes,
  and for up to 4 s (2^25 values on a disk are read however long that takes);
- the build of the table's sample, which reads every row. That also serves a query that rests on blocks.

A float that is computed from one with no upper bound has none either.

No fix can give intervals without such a reading. Take an uncompressed file with no count of NaNs, and a copy in which one
value, within its block's bounds, is a NaN. Their sizes, footers and other pages are the same. Whatever has read a share p
of the column has seen the same bytes of both with a chance of 1 - p, so 95% intervals need p of 95%.

**Cost.** Indexing Parquet from writers such as pyarrow and Spark reads up to 4 GiB more, where it read 256 MiB on a disk and
nothing in a store. It reads less of DuckDB's. It takes at most 4 s more, and the time of the requests that are then under way. If the new files have more
floats than can be read in that, their sums and means have no
interval until the sample covers them, and with no sample have none. The same holds for floats that an older build indexed
and sampled, until the table is added again. In a stream's table, which cannot be, it holds while a query needs an older
build's block whose least value is zero, since that build's index does not tell such a block from one with a NaN.
`sin(x)` of unsampled text has no interval any more. A block that has no NaN
now has sure bounds, so a filter on floats may skip it.

**Attacked.** Single and double precision, NULLs, zeros of either sign, seven formulas, two writers and S3. In each, a
column with no NaN beside the other keeps its intervals.

A second reader found no limit on the reading's time or memory: 128 threads read a store until they were done. At 40
requests a second, a file of 2,048 row groups took 52 s to index, against 0.8 s before. It now takes 6 s: the reading has
a deadline and 64 MiB in flight, and a read that fails leaves its chunk unknown. DuckDB 2.0 gave no bounds beside a NaN in 96
files, and its writer's source has had that rule since before 1.3. Of 24 sums, means, ratios and rates over Parquet, CSV and
JSON, with and without a sample, none lost its interval. No file of Spark's, or of DuckDB before 2.0, was tried.
