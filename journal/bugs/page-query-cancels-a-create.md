# Running a query on the page silently cancels a `CREATE TABLE` that is under way

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_work.py::test_a_query_cancels_no_create_table`

**How it showed.** The table was never made.

**Cause.** A new run cancels the former job, whatever that is. (By reading.)

**Tried.** Nothing yet.
