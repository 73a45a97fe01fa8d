# Python raises `ArrowInvalid` for a date after the year 9999

- **Status:** fixed
- **Class:** 5
- **Reported as:** tables (seen once)
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_file_values.py::test_python_gives_dates_beyond_four_digit_years_as_arrow`

**How it showed.** An answer with such a date could not be decoded, even as Arrow.

**Cause.** Arrow parses no year with a sign.

**Fix.** The year is moved by whole cycles of 400 years for parsing, and moved back. `rows` still raises `OverflowError`
for it, since Python's own dates end at 9999.

**Attacked.** By running: years 0, -1 and 10000, in lists, structs and timestamps with microseconds, are right as Arrow.
`to_pandas` raises for such a date, as `rows` does. [Printing a large answer](tables-python-distant-dates-printed.md)
broke.

**Cost.** None.
