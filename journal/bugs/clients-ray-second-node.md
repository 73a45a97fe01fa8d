# Starting Ray again soon after losing its head puts a second node on a machine

- **Status:** fixed
- **Class:** 5
- **Reported as:** clients 6
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/external/test_ray_control.py::test_the_monitor_finds_the_node_that_runs_when_ray_is_started_again`

**How it showed.** The cluster had `127.0.0.3` and `127.0.0.3-2`.

**Cause.** The old Ray's actor still held the lock on the node's name.

**Fix.** The lock file names Ray's session, and an actor of another session takes it over.

**Attacked.** By reading only: names are claimed under one lock, and an old agent that takes a name back still cannot
start a second node, since the node's own lock is another file. A lock file that 96875c7 wrote names no session, so it
is not taken over.

**Cost.** None.
