# A client of a busy node that is cut off from its job can wait 40 s for a refresh

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the fourth auditor
- **Tests:** `tests/faults/test_waits_around_faults.py::test_a_client_on_the_smaller_side_of_a_partition_is_refreshed_in_time`, `crates/protocol/src/health/tests.rs::a_stream_ends_soon_on_a_node_that_is_cut_off_from_most_however_late_that_runs`

**How it showed.** In [the fourth audit](../audit/runs.md), the command waited 10.3 s on the smaller side of a partition,
while its job made four more estimates on the other side. If the client's node stands still for 0.6 s of every 1.2 s, the
wait can be 29 s, and with 0.9 s of every 1.3 s it is 28 to 43 s. The same stalls with no partition cost under 4 s.

**Cause.** A node whose timers are late stretches both the silence after which a call fails, and `follower_outage`, after
which it sends its client elsewhere. It judges that outage only when a call has failed, so the two waits add up.

**Fix.** Stretching protects work from needless moves, but ending a stream costs only a reconnect. So a node now pings the
coordinators that its clients follow without stretch, and up to 16 other nodes if one of those is late (`health/isolation.rs`).
If most are silent while the job state shows that the coordinator still writes, the stream ends. In 12 runs at a load of
about 150, the longest wait was 6.7 s.

**Cost.** An overloaded node pings those coordinators as often as a calm one does. Work is moved off a busy node that is cut
off no sooner than before, and a busy node that has lost only its link to the coordinator turns to a relay no sooner.

**Attacked.** The stream stays if half the peers answer, if the silent nodes may all be frozen, and once a relay works.
With real processes, none of 32 streams ended on 12 healthy nodes that shared one busy core, and no work moved. Streams also
went on with one node, with one of two killed or frozen, and with three of five, the coordinator among them.
