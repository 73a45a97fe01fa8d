# The page's saved queries are missing at another node's address

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the web page
- **Tests:** `tests/api/test_web_work.py::test_a_saved_query_is_there_at_every_node`

**How it showed.** The link that Share gives had none of them, and nothing said why.

**Cause.** The browser keeps them by origin. (By reading.)

**Tried.** The list now names the address that it belongs to. A browser shares no storage between origins, so the rest needs queries to be
stored in the cluster.
