# A client of a busy node that is cut off from its job can wait 40 s for a refresh

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/faults/test_waits_around_faults.py::test_a_client_on_the_smaller_side_of_a_partition_is_refreshed_in_time`

**How it showed.** In [the fourth audit](../audit/runs.md), the command waited 10.3 s on the smaller side of a partition,
while its job made four more estimates on the other side. If the client's node stands still for 0.6 s of every 1.2 s, the
wait can be 29 s, and with 0.9 s of every 1.3 s it is 28 to 43 s. The same stalls with no partition cost under 4 s.

**Cause.** A node whose timers are late stretches both the silence after which a call fails, and `follower_outage`, after
which it sends its client elsewhere. It judges that outage only when a call has failed, so the two waits add up.

**Tried.** Nothing yet. Stretching protects work from needless moves, but ending a client's stream costs only a reconnect.
The node reads the job state meanwhile, so it could end the stream once that shows answers which it has not been sent.

**Cost.** None yet.
