# With `--sample-by`, counts of the rows read so far were shown as estimates

- **Status:** fixed
- **Class:** 2
- **Reported as:** samples 8
- **Found by:** the author of the `samples` report on `96875c7`
- **Tests:** `tests/sql/test_unseen_rows.py::test_counts_of_keys_that_are_not_in_the_sample_are_scaled_up_or_marked_so_far`

**How it showed.** Grouped by the sample's key, 747 of 1,000 counts were under half the truth, and `so_far` did not name the
column.

**Cause.** A group with no scaled rows falls back on its value so far, but was given the reason of a rare group.

**Fix.** Such a cell has a reason of its own, which puts its column in `so_far`. The same holds before the first level is
whole.

**Cost.** None.

**Attacked.** By running, with one seed. Groups by the key, by its text and by its remainder, and filters on one key or on NULL, gave no
interval that was far off, and no stopped cell that was inexact and unmarked.
