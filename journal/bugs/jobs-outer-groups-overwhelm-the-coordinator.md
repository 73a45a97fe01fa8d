# An aggregate of aggregates with millions of outer groups takes a small node far past its memory

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** a run on nodes of 384 MiB
- **Tests:** `tests/faults/test_large_state.py::test_three_million_outer_groups_are_spread_over_small_nodes`, `tests/faults/test_large_state.py::test_outer_groups_that_are_not_spread_fail_their_job_and_spare_its_nodes`

**How it showed.** With three million outer groups, the coordinator reached 543 MiB, the job failed, and the node restarted.

**Cause.** Up to four million outer groups were left to the coordinator. It got a copy from every partition outside any budget, copied each twice, and merged and evaluated them all at once.

**Fix.** Over a million are spread over stages. A reducer fails the job, with advice, rather than send more than its part of a quarter of a node's memory. The coordinator reserves room
for its copies, and merges a range of hashes at a time.

**Cost.** A table of under four million rows is still not spread by default, so on a small node such a query needs a lower `--small-rows`. Between one and four million outer groups, a query now has the estimates of one in stages.
