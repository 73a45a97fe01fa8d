# `nth_value(x, -1)` counts from the frame's end, and `regr_avgx` of an infinity is NaN

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-window-aggregates-inexact.md)
- **Tests:** `tests/sql/test_window_values.py::test_nth_value_counts_only_from_the_frame_s_start`, `tests/sql/test_window_values.py::test_a_regression_s_mean_is_of_the_whole_pairs_even_if_one_is_infinite`

**How it showed.** DuckDB gives NULL for the first, and infinity for the second.

**Cause.** DataFusion uses negative places for reversed frames, and keeps a regression's means as running means.

**Fix.** A negative place becomes 0, which has no row (`language/functions.rs`). `regr_avgx` and `regr_avgy` run as an `avg` over the
pairs that have no NULL (`operators/delegate.rs`).

**Cost.** None.

**Attacked.** By running 22 queries against DuckDB: places that are NULL, computed, unsigned or huge, opposite orders in one query, and means with `FILTER`,
NaN, constants, empty frames and a huge value that leaves the frame. None was wrong. A subquery as the place, `IGNORE NULLS` inside the brackets and `regr_avgx(DISTINCT ...)` are refused.
