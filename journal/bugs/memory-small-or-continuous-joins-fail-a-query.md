# A query that fits a node alone runs out of memory beside several small joins, or a continuous one

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_contention.py::test_a_query_that_fits_alone_does_not_fail_beside_jobs_that_are_never_unloaded`

**How it showed.** On a node of 256 MiB, a join that needs about 200 failed beside six younger queries that each joined to 10 MB. So it did
beside a continuous query that joined to 60 MB.

**Cause.** A query [has a younger job unloaded](memory-older-query-fails-for-a-younger.md) only if that is a batch job which keeps a sixteenth of the
budget by itself (`compute/src/budget/contention.rs`). It does not wait for any other's tables either.

**Tried.** Nothing yet.
