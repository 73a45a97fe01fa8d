# A node that an operator drains comes back, if it was already draining to restart

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](security-restart-at-the-wrong-time.md)
- **Tests:** `tests/faults/test_runaway_threads.py::test_a_node_that_an_operator_drains_while_it_drains_to_restart_stays_stopped`

**How it showed.** `POST /v1/nodes/NAME/drain` succeeded while the node was draining to be rid of a runaway thread. The node then joined the cluster again.

**Cause.** [The earlier fix](security-restart-at-the-wrong-time.md) listened for an operator only until the restart's own drain began, and both used one signal.

**Fix.** An operator's request has its own signal, which calls the restart off at any time.

**Cost.** None.

**Attacked.** The test passed six times on a shared machine, and four times on one core beside four busy loops. It failed twice of twice without the fix.
By reading, a request that comes too late drains the new process, so a lost race passes the test and cannot fail it. Only the operator's request
cancels the new signal, so a node's own drain does not call its restart off.
