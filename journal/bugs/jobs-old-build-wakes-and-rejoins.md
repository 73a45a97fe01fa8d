# A node that was frozen during an upgrade to a new format rejoins with its old build, and then no node of the new one can start

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_returning_nodes.py::test_a_node_that_slept_through_a_change_of_format_does_not_rejoin`

**How it showed.** One node was frozen, so it could not be stopped, and the others were upgraded. When it woke it took its lease
again, said that it was ready, ran queries, and fought the new build for every partition of a stream. `firstlight nodes` did not list
it. A node of the new build that was restarted then refused to start beside it. No record or window was lost.

**Cause.** `versions::check` runs only as a node starts, and sees only nodes that hold a lease. A lease that has expired is taken again
with no check.

**Tried.** Builds of one format [now share a cluster](../282-rolling-upgrades.md), so between those such a node is listed, and keeps none out.
A node of an older format still takes its lease again.
