# Zeros and NaNs inside lists compare by their bits, and -0.0 loses its sign

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 18
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_values.py::test_zeros_and_nans_keep_their_meaning`, `tests/sql/test_conversions.py::test_floats_inside_lists_compare_as_floats`

**How it showed.** `[-0.0]` and `[0.0]` were two groups and did not join, and `[NaN] = [0/0]` was false. A stored -0.0
reached a window as 0.0.

**Cause.** Only floats at the top of a value were made canonical. Plain rows travel to the reducers as the keys of a count,
and keys were always made canonical.

**Fix.** `comparable` descends into lists and structs, and is used for keys, comparisons, joins, sorts and the list
functions that compare. Rows that are only carried keep their bits.

**Cost.** The partial results of a query with no aggregate hold floats in another form. They do not outlive a job.

**Attacked.** Both zeros and NaN, bare and inside lists and structs, through windows, set operations, joins and
`DISTINCT` over carried rows, some of them in stages. Nothing was wrong.
