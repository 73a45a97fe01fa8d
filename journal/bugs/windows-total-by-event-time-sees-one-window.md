# A running total that is ordered by the event time can silently see only its own window

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/streams/test_doubtful_orders.py::test_a_total_in_the_order_of_time_sees_earlier_windows_or_is_refused`, `tests/streams/test_doubtful_orders.py::test_an_order_that_may_be_the_windows_time_is_refused`

**How it showed.** It is what [the last fix](windows-running-total-sees-one-window.md) leaves. Totals were 3, 1 for 3, 4 in the order of `max(ts)` over several
groups with no join, of a grouped `date_trunc('second', ts)`, or of a calendar that is joined by a range. After a join, `row_number()` in the order of
`max(ts)` also starts again in each window, unless it is partitioned by the group's own key.

**Cause.** A window may have several rows in such an order, so the planner takes the function to be meant within the window.

**Fix.** Any function but a ranking [is refused](../851-what-a-continuous-query-cannot-follow.md) if its order follows from the event time, or from a column that is joined to it by a range.

**Cost.** A total by `hour(ts)` within a day's window needs `window_start` in its `PARTITION BY`.
