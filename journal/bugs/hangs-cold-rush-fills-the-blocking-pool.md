# A rush of queries on a cold table in S3 deadlocks a node until it is restarted

- **Status:** fixed
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of hangs and memory
- **Tests:** `tests/faults/test_contention.py::test_a_rush_on_a_cold_table_in_s3_ends`, `tests/faults/test_contention.py::test_a_rush_on_a_sampled_table_ends_on_a_node_that_has_lost_its_folder`, `tests/faults/test_circular_waits.py::test_thousands_of_prefetches_that_want_the_same_footers_all_end`

**How it showed.** Forty queries on four files with footers of over 64 KiB stayed at 0%. The node had over 1,100 idle threads, `/readyz`
said `ok`, and cancelling the jobs did not free it.

**Cause.** Prefetches waited for a footer on the blocking pool and filled it, while the read of that footer needed a thread of the same pool
to fill the cache. Polls of Delta's and Iceberg's logs waited for the store on that pool too.

**Fix.** A prefetch waits for a footer without a thread, and stops with its job. The one that loads the footer, and a poll of a log, run on
pools that no request needs ([630](../630-no-circle-of-waits.md)). A compute task that waits for another's footer gives up its thread.

**Cost.** Not timed. A prefetch whose footer is cached no longer changes threads.
