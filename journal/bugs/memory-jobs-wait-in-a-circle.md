# Two jobs can wait an hour for each other's memory on two nodes, after a takeover

- **Status:** fixed
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of hangs and memory
- **Tests:** `tests/faults/test_contention.py::test_two_jobs_do_not_wait_for_each_others_memory`

**How it showed.** With room for one job on a node, a new node that had loaded the younger took over the older. Neither gave an estimate in
150 s.

**Cause.** Age was the order in which each node opened its accounts, so nodes disagreed, and a coordinator retries its load in place.

**Fix.** Age is the time of the submit, and then the job's id. When an older job is short of what a younger one keeps, the node unloads the
younger's program (`compute/src/budget/contention.rs`, and [631](../631-who-pays-for-a-shortage.md)).

**Cost.** The younger job may lose its tasks on that node, and loads its program again.
