# An upload on the page can replace a table without asking

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_work.py::test_an_upload_replaces_no_table_unasked`, `tests/api/test_web_work.py::test_files_of_different_names_become_different_tables`

**How it showed.** It did so for a table under 15 s old, and for names in other scripts, which all become `_`.

**Cause.** Only the polled list of tables is checked. (By reading.)

**Tried.** Nothing yet.
