# One very large block is begun again by each speculative run that overtakes its neighbours

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the simulator
- **Tests:** `crates/sim/tests/seeds.rs::a_huge_block_does_not_start_again_for_each_map_that_shares_its_task`

**How it showed.** One of 3.5 million fresh seeds of the simulator failed `Progress`. A block of 75 s was begun on four
nodes in turn, and the job still ran after 215 s.

**Cause.** A speculative run gave one node several maps in one task. When another run overtook any of them, the whole task
was withdrawn, and the work on the large block with it.

**Fix.** From the second speculative run on, each map is a task of its own, for up to 64 maps. Two million
fresh seeds of each of the four kinds then passed, from 430,000,000 past each kind's first.

**Cost.** Up to 64 more map tasks in the job state for each straggler of that kind. The block may still be begun again by
the first two runs, and once for each smaller chunk before it in its map.

**Attacked.** By reading only. The new tasks hold the same chunks on the same nodes, none twice, and a map is not split.
A straggler of over 64 maps is run as before.
