# Queries fail when one node's credentials for S3 expire

- **Status:** fixed
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** the author of [a related fix](jobs-one-wrong-clock-on-s3.md)
- **Tests:** `tests/external/test_cut_off_coordinators.py::test_a_node_whose_credentials_lapse_stands_aside_and_fails_no_query`

**How it showed.** By reading: each query that gave that node a cold block failed with "check the credentials".

**Cause.** Any refusal of credentials was permanent, as if every node had the same.

**Fix.** Once S3 rejects credentials that it has accepted, the node's failures are passing ones, and it
[stands aside](../691-a-node-that-alone-cannot-write.md). A reply to a `HEAD` names no reason, so if that is the first refusal, it is still permanent.

**Cost.** If every node's credentials lapse, a job fails only after its retries.
