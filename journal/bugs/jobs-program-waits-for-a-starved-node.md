# A program's reducer that is being rebuilt on a busy node waits for a starved node, so a refresh can take over 10 s

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the simulator
- **Tests:** `crates/sim/tests/stories/starvation.rs::a_programs_rebuild_does_not_wait_long_for_a_starved_node`

**How it showed.** Only in the simulator. It is what remains of [the same wait in a query](jobs-rebuild-waits-for-a-starved-node.md).

**Cause.** A rebuild waits for a starved node's retained parcels for 3 s times the allowance of its own node.

**Tried.** Waiting only 1 s, as a query does, and then mapping the chunks again. Of 144 simulated jobs that were not
deterministic, two that used to finish then failed. Nothing says beforehand whether a program is deterministic, and a late
refresh is better than a failed job, so programs wait as they did.

**Fix.** A batch program waits only 1 s too, and its reducer remembers what it then held. If the chunks that are mapped again differ from those committed,
it goes back to that state, and waits for the starved node as before. A program's recomputed parcels are no longer retained, or that second search would fetch them.

**Cost.** A program that is not deterministic maps those chunks for nothing, and is still late. A continuous program waits as it did.
