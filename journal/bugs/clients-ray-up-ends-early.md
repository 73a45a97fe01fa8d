# After its first minute, `cluster up` on Ray returns as soon as one node answers, or says that Ray did not answer

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the test suite, on a busy machine
- **Tests:** `tests/external/test_ray_control.py::test_cluster_up_waits_for_the_other_machines_if_the_first_node_took_a_minute`

**How it showed.** `cluster up` returned while `cluster.json` gave its node the process id 0. That it had then run for a minute is
inferred. The new test keeps Ray's machines busy for over a minute, and there `up` failed with "Ray did not answer", although Ray did.

**Cause.** Two waits of 60 s were counted from the start of the command. One is for the other machines once some node serves. The
other is for a status from the monitor, whose file is empty for a moment each time that it is written.

**Fix.** The first is counted from when a node first serves, and the second from the last status that was read.

**Cost.** If a machine is busy or frozen, `up` returns later, by the time that the first node took.

**Attacked.** A tester reran the test and read the change, and found nothing. No other case was run on Ray.
