# The page's time charts bridge missing days, merge rows, or show one window if `window_start` has an alias

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_claims.py::test_a_time_chart_draws_no_count_for_days_that_have_none`

**How it showed.** A grouping by date and hour drew 96 rows as one dot. Only the missing days have a test.

**Cause.** `Windows.tsx` knows columns by name. The rest is not traced.

**Tried.** Nothing yet.
