# A revoked first token is an administrator's again once etcd is lost

- **Status:** open
- **Class:** 4
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/faults/test_weakened_guards.py::test_a_revoked_first_token_stays_revoked`

**How it showed.** After a restart on an empty etcd, it listed the tokens.

**Cause.** Revocations are only in etcd. (By reading.)

**Tried.** Nothing yet.
