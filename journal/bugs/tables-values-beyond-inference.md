# Values and JSON keys that inference did not see are altered or dropped

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 7
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_file_values.py::test_a_value_beyond_the_inference_sample_is_not_altered`, `tests/sql/test_file_values.py::test_a_json_key_beyond_the_inference_sample_is_not_dropped`

**How it showed.** A late `00501` became 501, a late timestamp in a DATE column lost its time, and a late key was
missing from `SELECT *`.

**Cause.** The decoder accepted more than inference did.

**Fix.** With no declared schema, a value for which inference would have chosen another type makes its record bad, and
so does a key that is no column. The error names the line, and `--schema`.

**Cost.** One more test for each number, date and boolean of an inferred table. Not measured.

**Attacked.** Small tables of codes, long numbers and odd times were run. [Long integers beside
floats](tables-floats-merge-ids.md) were rounded, within the sample and beyond it. A number with a fraction and over 17
digits still loses the last of them, as in DuckDB.
