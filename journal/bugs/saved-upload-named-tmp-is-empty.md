# An upload named `*.tmp` replaces its table with an empty one

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_change_outcomes.py::test_an_upload_has_its_files_rows_or_is_refused`

**How it showed.** The upload succeeded with no warning.

**Cause.** It kept its ending, and the listing left it out as unfinished.

**Fix.** An upload is refused unless its table has all of the file's bytes.

**Cost.** None.
