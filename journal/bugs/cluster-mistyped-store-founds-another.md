# A node with a mistyped `--store` founds a second cluster, and says that it is ready

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_operator_slips.py::test_a_node_with_a_wrong_store_does_not_start`

**How it showed.** It had no tables, and gave senders a final 404.

**Cause.** The keys' prefix is a hash of `--store`, so the node sees an empty etcd. (By reading.)

**Tried.** Nothing yet.
