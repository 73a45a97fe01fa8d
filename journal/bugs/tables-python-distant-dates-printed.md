# Python cannot print a large answer that has a date after the year 9999

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](tables-python-distant-dates.md)
- **Tests:** `tests/sql/test_file_values.py::test_python_prints_a_large_answer_with_dates_beyond_four_digit_years`

**How it showed.** `repr`, and so a notebook's cell, raised `OverflowError`. A small answer with the same date was
printed.

**Cause.** A large answer comes as Arrow, and its first rows were turned into Python's dates for display.

**Fix.** A value that Python cannot hold is shown as text.

**Cost.** None.

**Attacked.** By running, as text and as HTML, on answers of a million rows: years before 1 and after 9999, timestamps
with and without a zone, such values in maps, nested lists and structs, long intervals, nulls and repeated names. All
were printed.
