# On a running Ray cluster, `cluster up` stores an option that parses but stops a node from starting, such as a missing `--config` file

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](clients-cluster-up-options.md)
- **Tests:** `tests/external/test_ray_control.py::test_a_mistyped_option_on_a_running_ray_cluster_does_not_keep_restarted_nodes_down`, `tests/external/test_ray_control.py::test_options_for_a_running_ray_cluster_are_stored_only_if_a_node_could_start_with_them`

**How it showed.** `cluster up -- --config=/missing` succeeded, with a note that the option was stored. A node that was
then drained could not start again, until a `cluster up` gave other options.

**Cause.** [The options were only parsed](clients-cluster-up-options.md). While every node ran, none tried them.

**Fix.** The launching machine cannot judge them, since paths differ between machines. So each machine's agent gives new
options to a hidden command, `check-node`, which takes the steps of a node's start that need neither its ports nor its folder.
If one fails, `cluster up` fails with that machine's reason, and puts the old options back.

**Attacked.** By running: a settings file with an unknown key, a folder as that file, and more threads than Ray has were
refused, and the node ran on. But [the variables of the refused `up` were kept](clients-ray-refused-variables.md).

**Cost.** A `cluster up` that changes options copies the binary to every machine again, and is refused while the stores are
away. Agents that 96875c7 made do not check, until `cluster down` has ended them.
