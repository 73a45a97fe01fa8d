# A CSV column of times of day, or of dates like `2026/01/02` or `2026-12-31 9:05:00`, is compared as text unless `--schema` types it

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL and files
- **Tests:** `tests/sql/test_functions.py::test_times_in_other_forms_are_inferred`

**How it showed.** `t <= '09:30'` misses `09:30:00`, 9:05 sorts after 10:05, and `2026/01/02` is `>= '2026-06-01'`. DuckDB infers a
type for each. The table shows the column as `VARCHAR`, and a cast in the query gives the right answer.

**Cause.** Inference and the decoder read only padded ISO 8601 dates and timestamps, and inference has no `TIME`.

**Fix.** CSV's inference knows times of day, and dates that start with the year and have slashes or fields of one digit. The
decoder reads those dates in inferred columns only, so a stream's records keep their fates. Headers, JSON and folders' names are
judged as before. Dates that end with the year stayed text until [a later fix](tables-text-values-compared-as-text.md).

**Cost.** Such a column changes its type when its table is added again. A column of lengths such as `01:30:00` becomes a `TIME` if
inference sees none of 24 hours or more, and a later one is then a bad record. `--schema` keeps it as text.

**Attacked.** A tester compared about 25 small files of odd dates and times with DuckDB and the build before, and ran groups, sorts, filters and a join over 600,000 such
rows, also in stages. No wrong answer came of the fix. As in DuckDB, `LIKE`, functions of text and a cast of a `TIME` to `INTERVAL` are now refused for
such a column. Minutes or seconds of one digit, and `24:00:00`, still leave a column of timestamps as text, where DuckDB infers a type.
