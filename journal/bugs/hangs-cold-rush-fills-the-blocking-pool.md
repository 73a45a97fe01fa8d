# A rush of queries on a cold table in S3 deadlocks a node until it is restarted

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of hangs and memory
- **Tests:** `tests/faults/test_contention.py::test_a_rush_on_a_cold_table_in_s3_ends`, `tests/faults/test_contention.py::test_a_rush_on_a_sampled_table_ends_on_a_node_that_has_lost_its_folder`

**How it showed.** Forty queries on four files with footers of over 64 KiB stayed at 0%. The node had over 1,100 idle threads, `/readyz`
said `ok`, and cancelling the jobs did not free it.

**Cause.** Prefetches waited for a footer on the blocking pool and filled it, while the read of that footer needed a thread of the same pool
to fill the cache. (By reading.)

**Tried.** Nothing yet.
