# A caller with no token can load etcd through `/readyz`

- **Status:** fixed
- **Class:** 4
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the code
- **Tests:** `tests/faults/test_reliance_on_etcd.py::test_a_caller_with_no_token_cannot_load_etcd`

**How it showed.** By reading.

**Cause.** Each request to `/readyz` reads the metadata store. (By reading.)

**Fix.** All who ask a node within 250 ms share one read.
