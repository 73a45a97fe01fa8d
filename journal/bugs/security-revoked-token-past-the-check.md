# As a node's link to etcd heals, a revoked administrator can still make a token by a late body, or cancel another user's query

- **Status:** fixed
- **Class:** 4
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](security-revoked-before-the-watch-catches-up.md)
- **Tests:** `tests/faults/test_revoked_tokens.py::test_a_request_whose_body_comes_as_the_link_heals_makes_no_token`, `tests/faults/test_revoked_tokens.py::test_a_revoked_administrator_cancels_no_query_of_another_user`

**How it showed.** The heads of requests for a token were sent before the cut and the revocation, and their bodies as the link healed. They made
working tokens in 6 of 7 heals, and in none of 7 with no cut. A cancel of another user's continuous query worked in 7 of 7.

**Cause.** The store is asked when a request's head arrives, and while its body is awaited only the watch is. A cancel is an analyst's
route, so the store is not asked at all.

**Fix.** The store is asked once the body has been read, and also before another user's job is cancelled.

**Cost.** One more read of the metadata store for such a cancel.

**Attacked.** A tester reran both tests, read the change, and sent an administrator's route empty, broken and oversized bodies. Nothing was found.
