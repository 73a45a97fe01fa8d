# CSV with CR line endings counts no rows, or hangs `table add`

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 14
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_csv.py::test_a_csv_file_with_cr_line_endings`, `tests/sql/test_file_values.py::test_json_with_too_many_keys_is_refused_and_can_be_given_a_schema`

**How it showed.** Three rows counted as none, and 8,000 got no answer. JSON with 150,000 distinct keys failed with
"index is damaged".

**Cause.** The whole file was one header. Making its names distinct took cubic time, and nothing bounded the number of
columns.

**Fix.** A first record with a CR outside quotes is refused, with how to convert it. At most 16,384 columns are
inferred, and names are made distinct with a set.

**Cost.** None.

**Attacked.** CR only after the header gives a bad record, unless the table has one column: there the lines are one
value. CR CR LF is read rightly, and UTF-16 is refused.
