# Python stores a NumPy array of no dimensions among the datetimes of a column of objects as a time in 1970

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](clients-decimal-among-times.md)
- **Tests:** `tests/api/test_python_values.py::test_an_array_of_no_dimensions_among_times_does_not_become_a_time`

**How it showed.** A column of `datetime(2026, 1, 1, 12)` and `np.array(45000)` was added with no error, and the number became 1970-01-01 00:00:00.045.

**Cause.** `_loss` refuses numbers and booleans, and such an array is neither. pyarrow takes it for a count of the column's unit.

**Fix.** An array among times is refused.

**Cost.** None.

**Attacked.** A tester converted 13 columns of times, with arrays among them and inside lists and structs. Arrays of times are still taken, and plain arrays of a
number are refused. [A masked one is not](clients-masked-array-among-times.md).
