# While etcd is unreachable, the sender of a large batch gets a broken pipe in place of 503

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_revoked_changes.py::test_the_sender_of_a_large_batch_is_told_that_its_token_cannot_be_confirmed`

**How it showed.** A batch of 12 MB to a node that was cut off from etcd got no reply. `6bb287f8` gives 503, so no release had this.

**Cause.** Since tokens are confirmed before a handler starts, the node refused the request and closed the connection with the body unread.

**Fix.** The body is read and discarded first, within the usual deadline.

**Cost.** None.
