# The page's errors for an upload name another file, and look like a success

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_work.py::test_an_uploads_error_names_the_users_file`

**How it showed.** They name `upload.csv`, advise options that the page lacks, and do not say that the old table was kept. Only the name has a test.

**Cause.** Not traced.

**Tried.** Nothing yet.
