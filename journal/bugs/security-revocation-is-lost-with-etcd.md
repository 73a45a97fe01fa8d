# A revoked first token is an administrator's again once etcd is lost

- **Status:** fixed
- **Class:** 4
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/faults/test_weakened_guards.py::test_a_revoked_first_token_stays_revoked`, `tests/faults/test_successor_clusters.py::test_a_revocation_outlives_the_folder_of_the_cluster_that_made_it`

**How it showed.** After a restart on an empty etcd, it listed the tokens.

**Cause.** Revocations are only in etcd.

**Fix.** An administrator's revocation is also an object in the store. A cluster that does not know its first token looks in every cluster's folder, and copies what it finds. See [the decision](../682-what-outlives-etcd.md).

**Cost.** While the store is away, `token revoke` of an administrator takes effect, but reports that it must be repeated.
