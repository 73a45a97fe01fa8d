# Wrong statistics in a Parquet footer give a wrong exact answer

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a review of `0d75ffb4` against outside cases
- **Tests:** `tests/sql/test_wrong_bounds.py::test_a_writer_that_is_known_to_be_wrong_is_not_believed`, `tests/sql/test_wrong_bounds.py::test_a_minimum_above_its_maximum_discredits_the_columns_other_bounds`, `tests/sql/test_wrong_bounds.py::test_an_old_pyarrows_count_of_nulls_in_text_is_not_believed`

**How it showed.** In a file of decimals from pyarrow 3, `x > 400` counted 0 of 400 rows. Files from Polars 1.44, fastparquet and pyarrow 10 lost rows too.

**Cause.** Those writers store bounds that leave values out. The index ignored the writer, and compared a minimum with its maximum only for floats and text.

**Fix.** Such statistics are dropped, and an index from before that is rebuilt. See [108](../108-wrong-parquet-bounds.md).

**Cost.** Filters on those columns skip no blocks. Each Parquet table's footers are read once more after the upgrade.
