# Intervals from a sample were narrow and wrong where a few rare rows or one key decide the answer

- **Status:** fixed
- **Class:** 2
- **Reported as:** samples 2, samples 5, samples 7
- **Found by:** the author of the `samples` report on `96875c7`
- **Tests:** `tests/sql/test_unseen_rows.py::test_rare_rows_that_are_not_kept_as_extreme_do_not_leave_narrow_intervals`, `tests/sql/test_unseen_rows.py::test_one_key_with_large_values_does_not_leave_a_narrow_interval`, `tests/sql/test_unseen_rows.py::test_giant_values_in_a_file_that_extends_the_sample_are_extreme_rows_too`, `tests/sql/test_unseen_rows.py::test_bounded_arguments_stop_early_from_a_sample`, `tests/sql/test_unseen_rows.py::test_an_argument_with_no_bound_has_no_interval_and_forbids_stopping`, `tests/sql/test_unseen_rows.py::test_a_median_leaves_room_for_a_rare_row_that_a_join_repeats`

**How it showed.** Half or more of first intervals were far off for a mean delay with a few clocks at 1970, a ratio, text
cast to a number, a joined price, a join with one hot key, and one customer with large values. Giant values in an appended
file held 84%.

**Cause.** The room for unseen rows was that of *average* rows. Bounds were dropped for differences, quotients and joined
columns, and a block's maximum was taken for one row, shared among the groups.

**Fix.** One rule, in `estimator/src/unseen.rs`: room for 3.7 unseen rows or keys at a true bound, times a join's most
matches. The bound comes from interval arithmetic on the index and on joined tables. For text, the sample's build records
each column's range. With no bound there is no interval and no stop. This replaces the models of tails and anomalies. An
extension's pilot now reads the whole table, but its budget of extreme rows is still its own, so giants in a tiny file give
wide intervals until the sample is drawn again.

**Cost.** No intervals for text cast to a number, for functions that the arithmetic does not know, or for a join whose other
side has over 4 million rows. Times are not screened for extreme rows, so a mean delay stays wide on a table with clocks at
1970. A joined table is read once more on each node, for its range or, in stages, its most matches. A segment's index gains
a census after its old fields, so old ones stay readable. The late rate by depot needs no more rows: on all five layouts of
24 million rows, with a sample of one half, both builds were first usable at the whole sample.

**Attacked.** About 80 arguments, joins and unions were run on a sample, some with three rare rows. That found [bounds that were too
narrow](estimates-narrow-bounds.md), a [census that was lost](estimates-lost-census.md), and a cast to `FLOAT` with no bound; all are
mended. Samples of Parquet, CSV and keys that 96875c7 stored gave right answers, and could be extended. Its sample of CSV bounds no sum.
