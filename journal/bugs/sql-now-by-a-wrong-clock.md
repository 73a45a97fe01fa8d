# `now()` is the time of the node that takes the submit, even if its clock is wrong

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of the core
- **Tests:** `tests/faults/test_stream_clocks.py::test_now_is_the_clusters_time`

**How it showed.** One node of three was two hours fast. A count of the last hour's scans was 0 there, and 1 at the others.

**Cause.** The time of submission was the node's own date. [The fix of `--since`](windows-since-by-a-wrong-clock.md) had missed it.

**Fix.** A query that names a function of the clock gets the cluster's time.

**Cost.** Such a query can wait 0.3 s for a frozen peer, or 2 s for the store. A node that cannot check its clock answers it with 503.
