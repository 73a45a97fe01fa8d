# A plain HTTP client waits 4 s for each node that it tries on the smaller side of a partition

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the fourth auditor
- **Tests:** `tests/faults/test_waits_around_faults.py::test_a_client_on_the_smaller_side_of_a_partition_is_refreshed_in_time`, `crates/protocol/src/health/tests.rs::a_stream_stays_while_half_the_peers_answer_or_all_may_be_frozen`

**How it showed.** In [the fourth audit](../audit/runs.md), such a client waited 12.5 s, while its job made four more
estimates on the other side. With four of nine nodes cut off, one that tries them in order waits 15 to 19 s.

**Cause.** Each stream counts its own `follower_outage` from the start, even on a node that has long found most of the
cluster silent. [The fix for our own clients](jobs-client-tries-cut-off-nodes.md) is in those clients.

**Fix.** [A node that hears neither the coordinator nor most others](jobs-busy-node-is-slow-to-see-a-partition.md) ends the
stream. For a client that resumes with `after`, that takes under 2 s, and less if the node already suspects the coordinator.
Such a node subscribes through a relay from the start, so that a client with no other node can still be served. In 12 runs
at a load of about 150, the longest wait was 6.7 s.

**Cost.** A client that resumes is also sent elsewhere if most of the cluster is only frozen. One that tries five or more
cut-off nodes in a row can still wait over 10 s: it should go to the coordinator that `started` names, as our clients do.

**Attacked.** Streams that resumed with `after` were among [those that stayed](jobs-busy-node-is-slow-to-see-a-partition.md) on
busy, small and mostly dead clusters. Each was attached before the fault; one that attaches during it was tried only by the test.
