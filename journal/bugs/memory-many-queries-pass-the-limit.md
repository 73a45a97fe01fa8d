# Many ordinary queries at once take a node to 1.4 times its `--memory`

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of hangs and memory
- **Tests:** `tests/faults/test_contention.py::test_many_ordinary_queries_keep_within_the_memory`

**How it showed.** Forty users took a node of 256 MiB to 345 and 348 MiB, where 320 are promised.

**Cause.** Not traced. Anonymous memory alone reaches the budget, and about 80 MiB of code come on top.

**Tried.** Nothing yet.
