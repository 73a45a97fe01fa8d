# Python cannot add a Polars frame with a Categorical column

- **Status:** fixed
- **Class:** 5
- **Reported as:** tables 29
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_file_values.py::test_python_adds_a_polars_frame_with_a_categorical_column`

**How it showed.** `add_table` raised `ArrowNotImplementedError`.

**Cause.** pyarrow cannot write a dictionary of string views as Parquet.

**Fix.** Such dictionaries are cast first, at any depth.

**Cost.** None.

**Attacked.** Polars' `Enum`, times and durations were added. [Its objects, and some columns of pandas and
DuckDB](clients-frame-parts-lost.md), were not. Its `Int128` is refused by pyarrow.
