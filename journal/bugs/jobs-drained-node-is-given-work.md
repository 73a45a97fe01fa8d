# A node that has drained can be given map tasks in the second before it exits

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the test suite, on an overloaded machine
- **Tests:** `crates/protocol/src/health/peers.rs::a_drained_node_is_not_trusted_between_withdrawing_its_lease_and_exiting`

**How it showed.** `test_nodes_drain_one_after_another_and_the_job_never_recovers[etcd]` once found a map on a node that had exited. The log had a speculative
run 0.16 s after that node had drained, and its withdrawal 0.8 s later.

**Cause.** A node with no lease is trusted until it falls silent. Its notice of leaving goes with its lease, so until then it seemed an ordinary, idle node.

**Fix.** A coordinator remembers the notice for as long as the node is no member. We first suspected the members that linger after an overload of etcd, but small clusters have none.
