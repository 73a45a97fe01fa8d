# A reducer that has left a starved node waits for that node's retained runs, and the refresh is late

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Tests:** `crates/sim/tests/stories/starvation.rs::a_rebuild_on_a_busy_node_does_not_wait_long_for_the_starved_node_that_it_left`

**How it showed.** In [the sixth audit](../audit/runs.md) a refresh took 10.2 s, of which 4.6 s went to rebuilding a small
partition that had left a starved node. In the simulator, a young job on busy nodes waited 13.3 s.

**Cause.** A rebuild asks every node for the parcels that it has retained. It waited for each for 3 s times the allowance
of its own node, which grows with the jobs there. So a starved holder had the allowance that a starved node is denied
everywhere else.

**Fix.** An assignment names the holders that the coordinator has found starved. They are still asked, but are waited for
only 1 s. Then their chunks are mapped again, and whichever comes first is folded. The story's wait is now 5.0 s. A blocking
job waits as before, since it has neither refreshes nor checkpoints.

**Cost.** Chunks that only a starved node holds, and no checkpoint, may be mapped again where they would have been fetched.
Over 72 variants of the story, that added at most 1.2% to the chunks mapped, and 0.1 s to a wait. A program that is not
deterministic fails when its committed chunks are mapped again, which now happens sooner beside a starved node. The
assignment, which is not stored, has a new field.

**Attacked.** Only by those variants and by fresh seeds. The audit's run has not been repeated. A holder that is found
starved only after the rebuild's last assignment still gets the long wait, since
[that verdict is slow](jobs-starved-node-is-found-late.md).
