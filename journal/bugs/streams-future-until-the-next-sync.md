# If no clock answers just as a machine wakes, good records are called `future` for 10 s

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](streams-future-after-suspend.md)
- **Tests:** `tests/faults/test_stream_clocks.py::test_a_node_that_wakes_before_its_peer_soon_asks_the_time_again`

**How it showed.** The dates of three nodes moved by 600 s, and two of them were silent for a second. All 13 records
that the third took in during the next 7 s were `future`.

**Cause.** The synchronisation that follows a step of the date kept the old time if nothing confirmed the new one, and
that counted as settled for the usual 10 s.

**Fix.** After such a step, the node asks every 200 ms until some clock confirms a time. Until then it keeps the time
that was last agreed, as the guide says, since it cannot tell a sleep from a date that was set wrongly.

**Cost.** A lone node whose date was set wrongly writes an empty object below `clocks/` five times a second, until the
date is mended or a peer joins.

**Attacked.** By moving one node's date 600 s either way while its only peer was stopped, or frozen, and sending 60
batches. All were on time, the median one took under 10 ms, and the frequent tries ended when the peer was back.
