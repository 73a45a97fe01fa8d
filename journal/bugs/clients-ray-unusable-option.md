# On a running Ray cluster, `cluster up` stores an option that parses but stops a node from starting, such as a missing `--config` file

- **Status:** open
- **Class:** 3
- **Reported as:** new
- **Tests:** `tests/external/test_ray_control.py::test_a_mistyped_option_on_a_running_ray_cluster_does_not_keep_restarted_nodes_down`

**How it showed.** `cluster up -- --config=/missing` succeeds, with a note that the option is stored. A node that is
then drained cannot start again, until a `cluster up` gives other options.

**Cause.** [The options are only parsed](clients-cluster-up-options.md). While every node runs, none tries them.

**Tried.** Nothing yet. The launching machine cannot judge them, since paths and memory differ between machines. The plan
is for each machine's agent to run the checks of a node's start, without joining, before the options are stored.

**Cost.** None.
