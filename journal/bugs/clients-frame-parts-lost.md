# Python drops an index called 0, and narrows times in an index, a list or a column of objects

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the review of two other fixes ([one](clients-python-values-in.md), [the other](tables-polars-categorical.md))
- **Tests:** `tests/api/test_python_values.py::test_no_part_of_a_frame_is_dropped_or_narrowed`, `tests/api/test_python_values.py::test_a_frame_may_have_the_bins_of_pandas_or_the_intervals_of_duckdb`

**How it showed.** A frame as `read_csv(header=None, index_col=0)` makes it lost its first column. A datetime after a
date lost its time if it was in the index, a list or a dict. Among objects, a `Timestamp` lost its nanoseconds, and 5
became a time in 1970. Polars' objects were stored as their addresses. The bins of `pd.cut`, and DuckDB's intervals,
raised `ArrowNotImplementedError`.

**Cause.** The index's name was tested for truth. [The check for narrowing](clients-python-values-in.md) looked only at
plain columns, and at two cases.

**Fix.** Any name counts. The check covers the index and nested values, and refuses the column by name. Bins are stored
as their text, and intervals with no months as durations.

**Cost.** Each value in a column of objects that holds dates or times is looked at in Python, which was not measured.

**Attacked.** 22 ordinary frames were written: grouped, pivoted, empty, with partly named indexes, with `NaT` and `NA`
among objects, and with periods and bins. None was refused or lost a part.
