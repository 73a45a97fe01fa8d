# `--until-error` stops a top-k on the wrong rows if its ranking is not selected

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_hostile_estimates.py::test_until_error_does_not_stop_on_a_top_row_that_is_there_by_chance`

**How it showed.** With 8 of 16 samples, the depot whose mean is 34 was shown for the one whose mean is 49.5.

**Cause.** The cut-off was the last shown row's estimate, whose error was bounded only if it was a column. (By reading.)

**Tried.** Nothing yet.
