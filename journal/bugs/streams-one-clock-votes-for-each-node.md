# One machine's wrong clock outvotes the right ones, if three nodes run on it

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/faults/test_slow_clocks.py::test_one_slow_clock_that_a_minority_of_nodes_share_makes_no_record_future`, `crates/protocol/src/clock_vote.rs::a_machine_has_one_vote_however_many_nodes_it_runs`

**How it showed.** Three nodes of seven shared a clock that was ten minutes slow. Of 40 fresh records that were sent to a node with the
right time, 8 were `future`, and so count in no window. With that clock two hours fast, the watermarks of three streams of eight leapt two
hours ahead, and a watermark never goes back.

**Cause.** `synchronise` in `node/src/cluster/clock.rs` asks the next four nodes of a ring, wherever they run, and believes three of five.
The brief runs many nodes on each machine. By reading, all the nodes of `cluster up` confirm each other's one clock, and so does a store
that is served from a node's machine.

**Fix.** Up to seven nodes vote, from as many machines as possible, and the nodes of one kernel share one vote. [The decision](../685-clocks-that-cannot-lose-a-record.md) has the rule.
The test of the binary runs on one kernel, so it passes by the larger panel. Only the unit tests show the shares.

**Cost.** None measured. A cluster that is all on one machine believes that machine, and a store on a node's machine still repeats its clock in a tie.
