# `cluster down` on Ray reports success and leaves a node running

- **Status:** fixed
- **Class:** 5
- **Reported as:** clients 2
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/external/test_ray_control.py::test_cluster_down_ends_a_node_whose_machine_was_away_for_a_while`, `tests/external/test_ray_control.py::test_cluster_down_without_ray_ends_a_node_that_is_between_two_starts`, `tests/external/test_ray_control.py::test_cluster_down_names_a_machine_that_it_cannot_reach`

**How it showed.** A machine dropped out of Ray while its node was frozen. The node rejoined, and `down` did not end it.
With Ray's head gone, a node whose port was closed between two starts was taken for ended.

**Cause.** The monitor forgot a node for good the first time that it was neither in Ray nor a member, and `down` looked
once, at the manifest alone.

**Fix.** Such a node is kept under `departed` in `cluster.json`, and is listed again when it rejoins. `down` also ends
departed nodes that answer, and every member. If Ray did not stop a node's supervisor, all ports must stay closed for 5
s. A machine that is cut off during `down` still cannot be told from one that is dead, so
`down` names it, and ends its node if it is run again later.

**Attacked.** By running: `down` ended a frozen node. The departed nodes and the wait of 5 s were only read, and no
break was found.

**Cost.** `down` takes 5 s longer when Ray cannot reach every node.
