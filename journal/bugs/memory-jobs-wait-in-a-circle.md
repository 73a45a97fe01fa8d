# Two jobs can wait an hour for each other's memory on two nodes, after a takeover

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of hangs and memory
- **Tests:** `tests/faults/test_contention.py::test_two_jobs_do_not_wait_for_each_others_memory`

**How it showed.** With room for one job on a node, a new node that had loaded the younger took over the older. Neither gave an estimate in
150 s.

**Cause.** Age is the order in which each node opened its accounts, so nodes disagree, and a coordinator retries its load in place. (By
reading.)

**Tried.** Nothing yet.
