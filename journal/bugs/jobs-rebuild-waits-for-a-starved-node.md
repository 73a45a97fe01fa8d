# A query's reducer that has left a starved node waits for that node's retained runs, and the refresh is late

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the sixth auditor
- **Tests:** `crates/sim/tests/stories/starvation.rs::a_rebuild_on_a_busy_node_does_not_wait_long_for_the_starved_node_that_it_left`,
  `crates/sim/tests/stories/digests.rs::a_nondeterministic_job_waits_for_a_starved_nodes_parcels_rather_than_fail`

**How it showed.** In [the sixth audit](../audit/runs.md) a refresh took 10.2 s, of which 4.6 s went to rebuilding a small
partition that had left a starved node. In the simulator, a young job on busy nodes waited 13.3 s.

**Cause.** A rebuild asks every node for the parcels that it has retained. It waited for each for 3 s times the allowance
of its own node, which grows with the jobs there. So a starved holder had the allowance that a starved node is denied
everywhere else.

**Fix.** An assignment names the holders that the coordinator has found starved. They are still asked, but are waited for
only 1 s. Then their chunks are mapped again, and whichever comes first is folded. The story's wait is now 5.0 s. A blocking
job waits as before, since it has neither refreshes nor checkpoints. So does a user's program, which fails if it is not
deterministic and its committed chunks are mapped again.
[That wait was mended later](jobs-program-waits-for-a-starved-node.md).

**Cost.** Chunks that only a starved node holds, and no checkpoint, may be mapped again where they would have been fetched.
Over 72 variants of the story, that added at most 1.2% to the chunks mapped, and 0.1 s to a wait. With 200 partitions, whose
checkpoints are six seconds apart, it added up to 9% in a job of ten seconds. The assignment, which is not stored, has a new
field.

**Attacked.** A second reader ran 1,008 simulated jobs with and without the fix: batch, continuous and nondeterministic, on
2 to 8 nodes, with one or two slow nodes, or a slow and a dead one. Thirteen waits fell from over 10 s to under it, and none grew
by over 0.5 s. Two nondeterministic jobs that used to finish failed, which is why programs now wait as before. With two of three
nodes slow for good, no job met the simulator's deadline, with the fix or without. The documented bounds on chunks that are
mapped again are for a death beside healthy nodes, where nothing has changed; their tests and the audit's run were not
repeated. A holder that is found starved only after the rebuild's last assignment still gets the long wait, since
[that verdict is slow](jobs-starved-node-is-found-late.md).
