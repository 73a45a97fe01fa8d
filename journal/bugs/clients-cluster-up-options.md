# `cluster up` discards a new option, or stores one with which no node can start

- **Status:** fixed
- **Class:** 3
- **Reported as:** tables 24, tables 25, clients 5
- **Found by:** the authors of the `tables` and `clients` reports on `96875c7`
- **Tests:** `tests/api/test_cluster_options.py::test_cluster_up_does_not_discard_new_options_silently`, `tests/api/test_cluster_options.py::test_a_mistyped_option_does_not_stop_later_cluster_ups`, `tests/api/test_cluster_options.py::test_a_running_cluster_stores_a_new_option_and_refuses_a_bad_one`, `tests/external/test_ray_control.py::test_a_mistyped_option_on_a_running_ray_cluster_does_not_keep_restarted_nodes_down`

**How it showed.** `--retention 30d` on a running cluster did nothing, in silence. After `-- --mistyped`, every later
`up` failed, and on Ray a drained node crashed in a loop.

**Cause.** The manifest was written when a node was started, and only then, with options that nothing had checked.

**Fix.** The options are parsed as a node would parse them before anything changes. They are stored after every `up`
that succeeds, with a note that running nodes keep the old ones. An `up` that fails restores the old settings.

**Cost.** None.

**Attacked.** An option that parses but cannot be used [is still stored](clients-ray-unusable-option.md) while every
node runs.
