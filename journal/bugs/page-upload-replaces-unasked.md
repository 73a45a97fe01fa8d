# An upload on the page can replace a table without asking

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_work.py::test_an_upload_replaces_no_table_unasked`, `tests/api/test_web_work.py::test_files_of_different_names_become_different_tables`

**How it showed.** It did so for a table under 15 s old, and for names in other scripts, which all become `_`.

**Cause.** Only the polled list of tables was checked, and every letter but a Latin one was dropped.

**Fix.** The page looks the name up, asks if it is taken, and sends that id, or `none`, with a key for retries. So the node decides. A name with
no Latin letter is spelled by its code points; other names are as they were, so that next week's file still replaces this week's table.
The news gives the columns and rows that were saved. It costs one more request.
