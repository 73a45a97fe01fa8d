# Python stores a `Decimal` among the datetimes of a column of objects as a time in 1970

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](clients-float-among-times.md)
- **Tests:** `tests/api/test_python_values.py::test_a_decimal_or_a_boolean_among_times_does_not_become_a_time`

**How it showed.** A column of `datetime(2026, 1, 1, 12)` and `Decimal(45000)` was added with no error, and the number became
1970-01-01 00:00:00.045. NumPy's `True` among dates became 1970-01-02. A NumPy array of no dimensions is read in the same way.

**Cause.** `_loss` refuses a `numbers.Real`, which none of those is. pyarrow takes each for a count of the column's unit.

**Fix.** Those are refused too.

**Cost.** None.

**Attacked.** A tester added columns of a datetime and one of ten other values. Five kinds of missing value are still NULL, and a `Decimal` or a
boolean is refused. [An array of no dimensions](clients-array-among-times.md) still becomes a time in 1970.
