# `lag` or a running sum over `window_start` is accepted in a continuous query, and gives nonsense

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a review from outside
- **Tests:** `tests/streams/test_across_windows.py::test_a_function_that_needs_other_windows_is_refused`

**How it showed.** `lag(count(*)) OVER (ORDER BY window_start)` was always NULL, and a running sum was its own window's count.

**Cause.** The query runs once for each window.

**Fix.** A new query is refused if a window function is ordered by a value that comes from the window's bounds alone, or is ordered
over partitions that have one row in each window. `PARTITION BY window_start` says that one window is meant, and is allowed. The check is made
at the submit and not at the load, so stored queries run as before.
