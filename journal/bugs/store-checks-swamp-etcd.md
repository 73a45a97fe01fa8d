# A large recovery sends etcd a read for each write or missing checkpoint

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the full suite, before a release
- **Tests:** `tests/faults/test_job_endings.py::test_a_job_with_many_reducers_recovers_on_many_nodes`

**How it showed.** Once, on crowded cores, a job's status got 503 while 2,000 reducers were being rebuilt.

**Cause.** [Each check of the store](../680-one-durable-write.md) read the cluster's record by itself. (By reading; the crowding may have sufficed.)

**Fix.** Checks that wait together share one read, which begins after all of them. It costs a wait for the read before, of at most 100 ms.
