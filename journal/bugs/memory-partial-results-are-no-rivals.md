# Queries that each fit alone run out of memory beside each other's partial results

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs
- **Tests:** `tests/faults/test_partial_results.py::test_queries_that_fit_alone_wait_for_each_others_memory`

**How it showed.** Of eight groupings at once with 33 reducers, on two nodes of 256 MiB, six or seven failed. In turn, all ended.

**Cause.** Partial results fill the coordinator's heap outside every account, so the query that is merging sees no rival to wait for. (By
reading.)

**Tried.** Nothing yet.
