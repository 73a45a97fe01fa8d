# Both nodes of a pair follow one clock that loses time, however far it drifts

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/faults/test_slow_clocks.py::test_one_clock_that_loses_time_makes_no_record_future`

**How it showed.** One of two nodes lost an eighth of each second. Once the pair's time was `--ahead` behind, every fresh record was
`future`, though it was sent to the other node, whose clock was right, as was the store's. A third node prevents it.

**Cause.** In a tie, `confirmed` in `node/src/cluster/clock.rs` takes the earlier clock if that is within 2 s of the last estimate, which it
then replaces. So any slower drift confirms itself for ever, and the store is never asked. By reading, a node that is alone follows its own
drift in either direction.

**Fix.** The last estimate has no vote, so the store breaks every tie. [The decision](../685-clocks-that-cannot-lose-a-record.md) has the rule.

**Cost.** A node without a majority writes an empty object every 10 s. A cluster's only node still follows its own clock.
