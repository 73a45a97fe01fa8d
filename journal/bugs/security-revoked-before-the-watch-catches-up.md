# A revoked administrator's token can make a new one at a node whose link to etcd has just healed

- **Status:** fixed
- **Class:** 4
- **Reported as:** new
- **Found by:** the tester of the operator's tools
- **Tests:** `tests/faults/test_late_requests.py::test_a_revoked_token_makes_no_token_at_a_node_that_has_not_heard_yet`

**How it showed.** A token was revoked while one node was cut off. Its holder kept asking that node for a token, and got one in 14 of 36 heals.

**Cause.** Tokens are checked against a watch, which reconnects up to 200 ms after writes work again.

**Fix.** For an administrator's change, and for a program, the node reads the token's record from the store. A query or a batch can
still slip through in that moment.

**Cost.** One more read of the metadata store for each such request.
