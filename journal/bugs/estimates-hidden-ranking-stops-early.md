# `--until-error` stops a top-k on the wrong rows if its ranking is not selected

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_hostile_estimates.py::test_until_error_does_not_stop_on_a_top_row_that_is_there_by_chance`, `tests/sql/test_missing_groups.py::test_a_stop_has_the_exact_rows_in_their_order`

**How it showed.** With 8 of 16 samples, the depot whose mean is 34 was shown for the one whose mean is 49.5.

**Cause.** The cut-off was the last shown row's estimate, whose error was bounded only if it was a column.

**Fix.** Unless the ranking is itself a column, a shown row is credited only with the worst end of its interval, plus the allowed error. That sets the cut-off,
and no shown row may be able to pass the one before it.

**Cost.** Such a top-k stops later if its ranking is imprecise and the rows are close.
