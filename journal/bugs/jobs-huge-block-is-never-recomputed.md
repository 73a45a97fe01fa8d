# A job that must map a very large block again may never finish

- **Status:** fixed
- **Class:** 3
- **Reported as:** suite 1
- **Found by:** the author of the `suite` report on `96875c7`
- **Tests:** `crates/sim/tests/seeds.rs::a_huge_block_that_must_be_mapped_again_is_not_taken_from_node_after_node`

**How it showed.** Six of 2.5 million seeds of the simulator failed `Progress`.

**Cause.** A late recompute was withdrawn and begun again, often on the same node, where the withdrawn run still had the
thread. Its timeout did not always back off.

**Fix.** A late recompute of one chunk goes on, and another node runs it speculatively. None is withdrawn if there is no
other node to take it.

**Cost.** Such a chunk may be mapped by several nodes at once.

**Attacked.** By running a program with blocks of 14 and 25 s on four nodes of one thread. Three were killed and wiped,
and the checkpoints deleted, after the first had been mapped. It was mapped once more, and the job ended with every row
after 45 s. The simulator's seeds were not run again.
