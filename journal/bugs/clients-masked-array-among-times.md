# Python stores a masked NumPy array of no dimensions among the datetimes of a column of objects as a time in 1970

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](clients-array-among-times.md)
- **Tests:** `tests/api/test_python_values.py::test_a_masked_array_among_times_does_not_become_a_time`

**How it showed.** A column of `datetime(2026, 1, 1, 12)` and `np.ma.array(45000)` was added with no error, and the number became 1970-01-01 00:00:00.045.

**Cause.** `_loss` knows an array by the name of its type, and so misses the subclasses of `ndarray`. The fix did not cause this.

**Fix.** Every kind of NumPy array is refused there. Nobody has attacked this.

**Cost.** None.
