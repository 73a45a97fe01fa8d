# A node that is cut off from etcd still reads for a revoked token

- **Status:** open
- **Class:** 4
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** `tests/faults/test_reliance_on_etcd.py::test_no_node_serves_a_revoked_token`

**How it showed.** [The guide to security](../../docs/security.md) admits it.

**Cause.** Reads are checked against the node's own copy of the tokens. (By reading.)

**Fix.** Every revocation is copied to the shared store, which a node polls each second once etcd has been silent for three. A node that hears from neither for a minute refuses
requests; that has no test. Refusing reads as soon as etcd is silent would have made an outage of each election.

**Cost.** A revocation fails, though it stands, while the shared store is away. It says to repeat it.

**Still open.** [The token's jobs and sinks run on](security-revoked-tokens-work-runs-on.md).

**Still to do.** The fix compiles, and its tests have never been run. Close this entry once they pass.
