# The page replaces a query with the one before it

- **Status:** fixed
- **Class:** 2
- **Reported as:** clients 18
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/api/test_web_answers.py::test_the_page_shows_the_query_that_was_run_last`

**How it showed.** A query that was run in the frame in which the last one started was lost.

**Cause.** A stale effect set the address to the earlier job.

**Fix.** The effect checks that its job is still the one that is watched.

**Attacked.** By running: thirty queries, 0 to 36 ms apart, left the last one's text and answer, and Back gave those of
the one before.

**Cost.** None.
