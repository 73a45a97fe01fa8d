# During a rolling upgrade, two wrong clocks of five keep good records out of windows

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_clocks_in_an_upgrade.py::test_two_slow_clocks_of_five_change_nothing_when_their_nodes_are_upgraded_first`, `crates/protocol/src/clock_vote.rs::the_bounds_hold_while_a_minority_is_wrong_whichever_clocks_answer`

**How it showed.** Two nodes of five had clocks that were five minutes slow, and ran the new build. Every fresh record that they took in was `future`, and so in no window,
though the other three and the shared store agreed on the time. With one build all were on time.

**Cause.** `ClusterClock::synchronise` asks `members().ids()`, which are only those of its own build. Two that agree are a majority there, so the store is not asked.
Two *fast* clocks did no harm to a stream of five partitions. By reading they would move the watermark of one whose sequencers they all have.

**Fix.** The panel is drawn from every build, and nodes that cannot be asked count as silent. Two of five are then no majority, so the store is asked, and a record is `future` only if it is so by every clock. [The decision](../685-clocks-that-cannot-lose-a-record.md) has the rule.

**Cost.** During an upgrade, a slow minority may still delay the windows of the partitions that it sequences.
