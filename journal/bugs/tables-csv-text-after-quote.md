# Spark's CSV is mangled, and a stray quote swallows records

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 4
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_csv.py::test_text_after_a_closing_quote_is_not_glued_to_the_field`, `tests/sql/test_csv.py::test_skipping_bad_records_accounts_for_all_that_a_stray_quote_swallowed`, `tests/sql/test_csv.py::test_csv_as_spark_writes_it`, `tests/sql/test_csv.py::test_csv_as_duckdb_writes_it`

**How it showed.** `"5\" pipe"` was read as `5\ pipe"`, and a value that ended in `\"` took the following lines with it.
The empty string of Spark and DuckDB, `""`, was read as NULL.

**Cause.** `csv-core` accepts text after a closing quote, knew of no backslash, and does not say which fields were
quoted.

**Fix.** A strict parser of our own. Text after a closing quote makes a record bad, and fails the job even with
`--skip-bad-records` if the record spans lines. Backslashes are detected from the starts of the files, or from Spark's
file names; `--quoting` says it outright. In a text column `""` is the empty string.

**Cost.** A file that quotes every field now has empty strings where its text columns had NULLs, as in PostgreSQL.

**Attacked.** Windows paths that end in a backslash, Spark's names with doubled quotes, and quoted fields between
semicolons were read rightly. A NULL in pandas' CSV of one column is `""`, and so becomes the empty string: pandas writes
both alike.
