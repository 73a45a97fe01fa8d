# A running total or `lag` can silently see only its own window

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_alert_reach.py::test_a_running_total_sees_earlier_windows_or_is_refused`

**How it showed.** Above `DISTINCT ON`, a bound that a window function filled in, or a join, totals were 1, 2, 3 for 1, 3, 6.

**Cause.** The planner forgot at those steps that a column is the window's time, and ran what it did not know within one window. (By
reading.)

**Tried.** Nothing yet.
