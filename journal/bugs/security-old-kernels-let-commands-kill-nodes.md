# Before Linux 6.12, a command that looks for its node can kill it after every restart

- **Status:** open
- **Class:** 4
- **Reported as:** security 4
- **Tests:** `tests/faults/test_large_values.py::test_a_command_cannot_kill_its_node_on_a_kernel_without_landlock`

**How it showed.** This is what is left of [a fixed bug](security-programs-that-seek-out-their-node.md) where Landlock is
off or cannot scope signals. It needs a programmer's token, and does not happen by accident. The node logs a warning.

**Cause.** Commands run as the nodes' user, in the nodes' PID namespace, and deaths are never counted against a job.

**Tried.** An intermediate parent stops only `kill $PPID`. A PID namespace would give commands of different jobs the same
process ids, so a script that names a file `/tmp/x.$$` could give a wrong answer. A way to store a cancel while no node is
up would at least end the cycle.

**Cost.** None.
