# One node's wrong clock stops ingest and windows, and fails queries, if the store is S3

- **Status:** fixed
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/external/test_store_replies.py::test_one_wrong_clock_holds_up_no_window_on_s3`, `tests/external/test_store_replies.py::test_one_wrong_clock_stops_no_ingest_on_s3`, `tests/external/test_store_replies.py::test_one_wrong_clock_fails_no_query_on_s3`

**How it showed.** With its clock 20 minutes ahead, S3 refused that node alone. It kept its roles: no batch was acknowledged, no window
came, and queries said "check the credentials".

**Cause.** A refusal counts as the store's answer, so the node never stands aside, and any 403 is permanent.

**Fix.** A refusal for the time of a signature counts as no answer, so the node [stands aside](../691-a-node-that-alone-cannot-write.md) as one
that is cut off does, and `/readyz` gives 503. The reply to a `HEAD` has no code, so there its `Date` tells.

**Cost.** If every node's clock is wrong, jobs wait as in an outage, where they failed at once. Each node's log says why.
