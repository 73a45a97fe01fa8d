# The page shows a rounded value with ± 0

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_claims.py::test_a_margin_as_it_is_shown_holds_the_value`, `tests/api/test_web_claims.py::test_rounded_floats_years_and_long_texts_are_shown_as_they_are`

**How it showed.** 1364.83 was shown as `1,365 ± 0`, and an exact 0.999999 as 1.0000.

**Cause.** `withMargin` rounded when the margin was 0, and every aggregated float was cut to four digits.

**Fix.** A value with no margin has all its digits. So does a column of floats that all end within eight places. No cost.
