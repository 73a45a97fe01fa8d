# A node that is cut off from etcd still reads for a revoked token, and the token's jobs and sinks run on

- **Status:** open
- **Class:** 4
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** `tests/faults/test_reliance_on_etcd.py::test_no_node_serves_a_revoked_token`

**How it showed.** [The guide to security](../../docs/security.md) admits it. Only the reads have a test.

**Cause.** Reads are checked against the node's own copy of the tokens. (By reading.)

**Tried.** Nothing yet.
