# A revoked administrator's token can still replace tables, and drop and create sinks

- **Status:** fixed
- **Class:** 4
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_operator_slips.py::test_a_revoked_administrator_changes_nothing`, `tests/faults/test_revoked_changes.py`

**How it showed.** Straight after a revocation at one node, another took the change in 17 of 18 tries.

**Cause.** The guard asked etcd only on routes whose least role is `administrator`. Other handlers had to remember to, and three did not. The PostgreSQL port never asked.

**Fix.** `http/confirming.rs` confirms the token of every request whose method is not safe, except `/v1/explain`: before its handler starts, and again
before the handler sees the end of the body. The checks in the handlers are gone. The PostgreSQL port confirms before each query, each change and each commit.

A fresh read for each request was the first design. It would have undone the relays, which exist so that batches of records do not each read etcd. So one read
confirms a token for half a second, and a revocation is answered only after that long. Buffering the body in the guard, as administrators' routes did, would have
bypassed the budgets for bodies.

**Cost.** A revocation takes half a second longer. Each node reads etcd up to twice a second for each token that is changing something, so 400 nodes that
all ingest with one token add up to 800 reads a second (calculated). A submit or a cancel gets 503 if that read takes over 2 s.
