# A node with a mistyped `--store` founds a second cluster, and says that it is ready

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_operator_slips.py::test_a_node_with_a_wrong_store_does_not_start`, `tests/faults/test_successor_clusters.py::test_a_second_cluster_on_one_etcd_needs_a_first_token_of_its_own`

**How it showed.** It had no tables, and gave senders a final 404.

**Cause.** The keys' prefix is a hash of `--store`, so the node sees an empty etcd.

**Fix.** Nodes register their store's name below `firstlight/stores/`. A node does not found a cluster in an unused store if it has another cluster's first token, or none. See [the decision](../682-what-outlives-etcd.md).

**Cost.** A second cluster on one etcd needs a first token of its own.
