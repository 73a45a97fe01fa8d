# Over a window, a percentile is right to only six digits, and a mean of decimals is summed in floats

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_window_values.py::test_a_percentile_over_a_window_is_exact`, `tests/sql/test_window_values.py::test_a_mean_over_a_window_is_of_the_exact_sum`, `tests/sql/test_window_values.py::test_a_regression_forgets_the_rows_that_have_left_its_frame`

**How it showed.** `quantile_cont(x, 0.9) OVER (PARTITION BY k)` gave 5.162498875 for 5.1625, and the median of wide decimals had 16 right
digits. `QUALIFY d > avg(d) OVER (PARTITION BY d)` kept 27 rows. One NaN or huge value spoiled every later frame of a `regr_` function.

**Cause.** Windows used DataFusion's aggregates, on floats. Its percentile cuts the weight of the interpolation to six digits, and its
regressions subtract the rows that leave a frame.

**Fix.** Means of integers and decimals, and percentiles, have accumulators that compute as `GROUP BY` does
(`operators/exact_window.rs`). The regressions slide without subtracting. `avg(DISTINCT)`, and decimals of over 38 digits, still go by way of floats.

**Cost.** A percentile copies its frame's values each time that it is evaluated. That was not measured. A percentile of decimals
now drops the digits past its scale, as DuckDB and `GROUP BY` do, where it rounded them.

**Attacked.** By running 15 queries against DuckDB and the build before: empty and disjoint frames, `GROUPS`, `FILTER`, `DISTINCT`, NULL and unsigned
arguments, and aggregates of aggregates. None was wrong. [`regr_avgx` of an infinity](sql-window-functions-at-their-edges.md) was, and is mended.
The fix had made `regr_count` fail on an empty frame, which is mended too, with `test_a_regression_counts_no_pairs_in_an_empty_frame`.
