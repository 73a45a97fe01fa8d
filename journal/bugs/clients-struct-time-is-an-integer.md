# A pandas frame has an integer for a timestamp with nanoseconds inside a struct

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_python_values.py::test_a_pandas_frame_keeps_a_time_with_nanoseconds_inside_a_struct`

**How it showed.** `to_pandas()` gave `{'at': 1767225600123456789}`, where `rows` has a timestamp. If no value in the column has nanoseconds, all are times.

**Cause.** pyarrow converts such a member to its integer. `to_pandas` takes a nested column from `to_pylist` only if it [holds integers](clients-nested-integers.md).

**Fix.** A nested column with times or durations in nanoseconds is converted value by value too.

**Cost.** That is slower, for those columns.

**Attacked.** A tester reran the test, and read timestamps and durations with nanoseconds in lists, structs and maps, in small and large answers. None became
an integer. A list of such timestamps is now a Python list, where it was a NumPy array.
