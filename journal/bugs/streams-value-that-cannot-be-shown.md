# A leap second in a TIME, or a far DATE, is accepted and then makes answers unreadable

- **Status:** fixed
- **Class:** 3
- **Reported as:** streams 15
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/streams/test_published_windows.py::test_an_accepted_value_does_not_make_its_window_and_all_later_ones_unreadable`

**How it showed.** Every reader of a query got "could not write the answer" at that window, and none of the later ones.

**Cause.** Arrow parses values that it cannot format.

**Fix.** Such a value is rejected, as any other that does not fit its column.

**Cost.** In a text table, too, it is now a bad record.

**Attacked.** By running: about 25 edge values of `TIME`, `TIME_NS`, `DATE`, the three timestamps and the event time were each rejected or
shown. A query that computes a time out of range fails only that window.
