# The page cuts long text, puts commas in years, inserts names unquoted, and exports a lone NULL as a blank line

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_claims.py::test_a_column_that_is_picked_from_the_catalog_can_be_queried`, `tests/api/test_web_claims.py::test_a_download_of_one_column_has_a_record_for_each_row`, `tests/api/test_web_claims.py::test_rounded_floats_years_and_long_texts_are_shown_as_they_are`

**How it showed.** `EXPLAIN` could not be read. Errors' line numbers ignored leading blank lines, Jobs showed local times with no zone, and
one uncaught "object is not iterable" was seen.

**Cause.** Columns had one width. The page trimmed the SQL that it sent. A column called `constructor` found `Object`'s own among the intervals.

**Fix.** Columns widen to their text, up to 1,800 px. One function quotes names, a lone NULL is `""`, leading lines are sent, and Jobs shows UTC.
Years and codes are known by their columns' names. Line numbers and the times of Jobs have no test. No cost.
