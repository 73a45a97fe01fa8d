# A node with a wrong clock that is alone for a moment makes fresh records late for hours, and forgets idempotency keys

- **Status:** fixed
- **Class:** 1
- **Reported as:** streams 2, windows 5
- **Found by:** the authors of the `streams` and `windows` reports on `96875c7`
- **Tests:** `tests/faults/test_stream_clocks.py::test_one_fast_clock_of_three_changes_nothing_when_its_node_is_alone_for_a_moment`, `tests/faults/test_stream_clocks.py::test_one_wrong_clock_changes_nothing_when_its_node_starts_first`, `tests/faults/test_stream_clocks.py::test_a_node_with_a_right_clock_needs_no_peer_to_agree_with_it`

**How it showed.** The first of three nodes to start was two hours fast. The watermark leapt two hours, and a batch that
was sent again counted twice.

**Cause.** With no other member, a node took its own clock unchecked, even in place of a time that its peers had
confirmed.

**Fix.** In a cluster that has had several nodes, a reading is believed only if most of those asked agree with it, or
the last confirmed time does, or the shared store's clock. The store also settles a tie between two nodes, where the
earlier used to win. Asking the store spares operators a switch for a cluster that has shrunk to one node.

**Cost.** A node that starts alone, and whose clock is over 2 s from the store's, answers batches with 503 and collects
no garbage until a second node joins. It writes an empty object below `clocks/` at each try.

**Attacked.** By running five nodes, of which the first was two hours fast and another an hour slow, and two, of which
the first was two days slow. Records that were sent to each node in turn were all on time, and in their windows. But
[`--since` used the node's own date](windows-since-by-a-wrong-clock.md), which is fixed. By reading, two nodes that have
just started and disagree, with no word from the store, still take the earlier clock.
