# Running a query on the page silently cancels a `CREATE TABLE` that is under way

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_work.py::test_a_query_cancels_no_create_table`

**How it showed.** The table was never made.

**Cause.** A new run cancelled the former job, whatever that was.

**Fix.** A statement that changes the catalog is left to finish, with a link to it and a button to stop it. No cost.
