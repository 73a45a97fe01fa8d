# A running total or `lag` can silently see only its own window

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_alert_reach.py::test_a_running_total_sees_earlier_windows_or_is_refused`, `tests/streams/test_doubtful_orders.py::test_an_order_that_may_be_the_windows_time_is_refused`

**How it showed.** Above `DISTINCT ON`, a bound that a window function filled in, or a join, totals were 1, 2, 3 for 1, 3, 6.

**Cause.** The planner forgot at those steps that a column is the window's time, and ran what it did not know within one window.

**Fix.** At the submit, a taint analysis follows the bounds through every operator, and through the equalities of joins. A function
whose order may stand for the window's time, and which is not known to reach across, is refused. [The decision](../655-what-a-window-may-claim.md) has the rules.

**Cost.** These forms are refused, not run across windows. A query that is already running keeps its meaning.
