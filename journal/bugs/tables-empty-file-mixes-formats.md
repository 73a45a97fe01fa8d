# An empty `x.csv` among Parquet files has the table refused

- **Status:** fixed
- **Class:** 5
- **Reported as:** tables (by reading)
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_file_values.py::test_an_empty_file_of_another_format_is_left_out`

**How it showed.** The table was said to mix formats.

**Cause.** An empty file got a format from its name, like any other.

**Fix.** Any file that has contents overrules it.

**Cost.** None.

**Attacked.** An empty `.parquet` and an empty `.jsonl.gz` among CSV files were left out.
