# Python raises `ArrowInvalid` for a date after the year 9999

- **Status:** fixed
- **Class:** 5
- **Reported as:** tables (seen once)
- **Tests:** `tests/sql/test_file_values.py::test_python_gives_dates_beyond_four_digit_years_as_arrow`

**How it showed.** An answer with such a date could not be decoded, even as Arrow.

**Cause.** Arrow parses no year with a sign.

**Fix.** The year is moved by whole cycles of 400 years for parsing, and moved back. `rows` still raises `OverflowError`
for it, since Python's own dates end at 9999.

**Cost.** None.
