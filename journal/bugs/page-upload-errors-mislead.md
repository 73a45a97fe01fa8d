# The page's errors for an upload name another file, and look like a success

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_work.py::test_an_uploads_error_names_the_users_file`

**How it showed.** They named `upload.csv`, advised options that the page lacks, and did not say that nothing was saved.

**Cause.** A node stores every upload under one name, and the page showed its message as it came.

**Fix.** The page puts the user's file's name in, says in an alert that it was not saved, and names the command that takes the options. No cost.
