# A CSV column of times of day, or of dates like `2026/01/02` or `2026-12-31 9:05:00`, is compared as text unless `--schema` types it

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL and files
- **Tests:** `tests/sql/test_functions.py::test_times_in_other_forms_are_inferred`

**How it showed.** `t <= '09:30'` misses `09:30:00`, 9:05 sorts after 10:05, and `2026/01/02` is `>= '2026-06-01'`. DuckDB infers a
type for each. The table shows the column as `VARCHAR`, and a cast in the query gives the right answer.

**Cause.** Inference and the decoder read only padded ISO 8601 dates and timestamps, and inference has no `TIME`.

**Tried.** Nothing was built. Inferred types also decide whether a first line is a header, and a column of lengths such as `01:30:00`
would have bad records at its first `25:00:00` beyond the sample, so the change needs tests of both.

**Cost.** None.
