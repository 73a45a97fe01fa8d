# A resend counts twice before its expiry, once 500,000 other batches have reached its partition

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/streams/test_key_scope.py::test_a_resend_before_its_expiry_never_counts_twice`, `crates/protocol/src/sequencer/tests/keys.rs::an_evicted_key_leads_to_its_decision_until_it_expires`

**How it showed.** It counted twice after four minutes.

**Cause.** The oldest keys are evicted, and a resend is not looked up in the stored decisions.

**Fix.** An evicted key leaves eight bytes in memory: a fingerprint, and the number of its decision. A batch that matches is looked up there. [The decision](../686-whose-key-and-for-how-long.md) has the options.

**Cost.** Above 500,000 batches an hour in one partition, its sequencer's memory, the pages that a takeover reads and a salvage's memory all grow with the rate. None was measured.
