# Python stores a float among the datetimes of a column of objects as a time in 1970

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_python_values.py::test_a_number_among_times_does_not_become_a_time`

**How it showed.** A column of `datetime(2026, 1, 1, 12)` and `45000.5`, such as a spreadsheet gives when one cell lacks its date format, was added with
no error. The number became 1970-01-01 00:00:00.045. A NumPy integer of 45000 among dates became 2093-03-16.

**Cause.** [The check for narrowing](clients-frame-parts-lost.md) refuses only Python's own `int`.

**Fix.** Every real number but NaN is refused among times, whether it is Python's or NumPy's.

**Cost.** Such a frame must be converted first.

**Attacked.** A tester reran the test, and mixed 15 kinds of value with dates, times and durations, alone and in lists. No missing value is newly refused.
[A `Decimal` or NumPy's boolean](clients-decimal-among-times.md) still becomes a time.
