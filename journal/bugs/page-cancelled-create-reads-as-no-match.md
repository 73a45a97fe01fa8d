# The page reports a cancelled `CREATE TABLE` as a query that matched nothing

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_work.py::test_a_cancelled_create_table_does_not_read_as_a_query_with_no_match`

**How it showed.** It did not say that no table was made.

**Cause.** The page showed every stopped job as an estimate.

**Fix.** A stopped change is headed Cancelled, and says that nothing was changed. No cost.
