# Large integers inside lists and structs are rounded in pandas, and saved as strings by the page

- **Status:** fixed
- **Class:** 2
- **Reported as:** clients 14, clients 19
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/api/test_python_values.py::test_a_pandas_frame_keeps_the_digits_of_nested_integers`, `tests/api/test_web_answers.py::test_the_page_saves_a_nested_integer_as_a_number`

**How it showed.** 9007199254740993 became ...992 beside a NULL, and the page saved `[1,"1234567890123456"]`.

**Cause.** pyarrow converts nested integers with a NULL to floats. The page quoted long integers to keep their digits,
and forgot which.

**Fix.** Such a column holds Python's lists and dicts. The page keeps nested integers as `bigint`.

**Cost.** In pandas, a list of integers is a list, and no longer a NumPy array.

**Attacked.** The largest `BIGINT` in a list of lists with NULLs kept its digits in rows, pandas, Polars and on the
PostgreSQL port. The page was not run.
