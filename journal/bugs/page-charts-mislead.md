# The page's time charts bridge missing days, merge rows, or show one window if `window_start` has an alias

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_claims.py::test_a_time_chart_draws_no_count_for_days_that_have_none`, `tests/api/test_web_claims.py::test_a_date_beside_its_hours_makes_one_line`, `tests/api/test_web_claims.py::test_windows_make_one_line_whatever_their_start_is_called`

**How it showed.** Missing days were a flat line, and a grouping by date and hour drew 96 rows as one dot.

**Cause.** Lines joined all of a series' points. The axis was the first time among the keys, and not the finest. `Windows.tsx` knew columns by name.

**Fix.** Both charts break a line where it skips a step (`gaps.ts`). The axis is the finest time, and a time that follows from it, or from the
window, makes no series. Rows that would share a place are drawn as bars. No cost was measured.
