# A plain HTTP client waits 4 s for each node that it tries on the smaller side of a partition

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/faults/test_waits_around_faults.py::test_a_client_on_the_smaller_side_of_a_partition_is_refreshed_in_time`

**How it showed.** In [the fourth audit](../audit/runs.md), such a client waited 12.5 s, while its job made four more
estimates on the other side. With four of nine nodes cut off, one that tries them in order waits 15 to 19 s.

**Cause.** Each stream counts its own `follower_outage` from the start, even on a node that has long found most of the
cluster silent. [The fix for our own clients](jobs-client-tries-cut-off-nodes.md) is in those clients.

**Tried.** Nothing yet. A node that already finds the coordinator and most other nodes silent could answer 503 at once.

**Cost.** None yet.
