# The page hangs in a seventh tab

- **Status:** fixed
- **Class:** 3
- **Reported as:** clients 9
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/api/test_web_answers.py::test_the_page_loads_while_other_tabs_follow_jobs`, `tests/api/test_web_answers.py::test_a_tab_that_has_given_up_its_connection_still_gets_every_window`

**How it showed.** With six tabs following jobs at one node, the next did not load.

**Cause.** Each held one of the browser's six connections.

**Fix.** Tabs tell each other when they take a connection. Only the three that were used last keep one. The others poll,
and connect briefly when there is news.

**Attacked.** By running: eleven tabs were opened, and the three that held connections were closed. The other tabs of
the job all showed the next record, and the first tab ran a query.

**Cost.** Those tabs are up to about 3 s behind.
