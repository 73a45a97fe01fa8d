# The page shows a rounded value with ± 0

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_claims.py::test_a_margin_as_it_is_shown_holds_the_value`

**How it showed.** 1364.83 was shown as `1,365 ± 0`, and an exact 0.999999 as 1.0000. The second has no test.

**Cause.** `withMargin` rounds when the margin is 0. (By reading.)

**Tried.** Nothing yet.
