# A resend counts twice before its expiry, once 500,000 other batches have reached its partition

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/streams/test_key_scope.py::test_a_resend_before_its_expiry_never_counts_twice`

**How it showed.** It counted twice after four minutes.

**Cause.** The oldest keys are evicted, and a resend is not looked up in the stored decisions. (By reading.)

**Tried.** Nothing yet.
