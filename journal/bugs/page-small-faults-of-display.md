# The page cuts long text, puts commas in years, inserts names unquoted, and exports a lone NULL as a blank line

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_claims.py::test_a_column_that_is_picked_from_the_catalog_can_be_queried`, `tests/api/test_web_claims.py::test_a_download_of_one_column_has_a_record_for_each_row`

**How it showed.** `EXPLAIN` could not be read. Errors' line numbers ignore leading blank lines, Jobs shows local times with no zone, and
one uncaught "object is not iterable" was seen. Only the names and the NULL have tests.

**Cause.** Not traced.

**Tried.** Nothing yet.
