# Each run of a user's command forks the whole node, so a continuous program falls behind on two cores

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** [the fault test](../audit/runs.md#make-chaos)
- **Tests:** `crates/programs/src/namespaces.rs::starting_a_command_does_not_fork_the_node`

**How it showed.** In commands 4 and 5 of `make chaos`, the continuous program fell 50 to 140 s behind.

**Cause.** `nsenter` was named without its path, in an environment with a `PATH` of its own. Rust then forks in place of `posix_spawn`.

**Fix.** The path is found once for each job. [The entry](../530-five-nodes-on-two-cores.md) has the figures, and the two other costs that filled those cores.

**Cost.** None.
