# A `cluster up` that fails on a port in use still closes the cluster to the old release

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_failed_upgrades.py::test_a_cluster_up_that_fails_on_a_port_keeps_the_format`

**How it showed.** Another program had one node's port. The new build's `cluster up` failed, and left every node dead. `6bb287f8` then
refused the cluster as one of format 6, though [the guide](../../docs/upgrading.md#stored-formats) says that such a start does not count.

**Cause.** `start_dead_nodes` starts the other nodes while it waits for the port, and they raise the format.

**Tried.** Nothing yet.
