# Before Linux 6.12, a command that looks for its node can kill it after every restart

- **Status:** fixed
- **Class:** 4
- **Reported as:** security 4
- **Tests:** `tests/faults/test_large_values.py::test_a_command_cannot_kill_its_node_on_a_kernel_without_landlock`

**How it showed.** This is what is left of [a fixed bug](security-programs-that-seek-out-their-node.md) where Landlock is
off or cannot scope signals. It needs a programmer's token, and does not happen by accident.

**Cause.** Commands run as the nodes' user, in the nodes' PID namespace, and deaths are never counted against a job.

**Fix.** There each command gets a seccomp filter instead (`programs/src/signal_filter.rs`). It refuses to signal or trace
any node of the machine, a node's process group, or every process at once, and to join a node's group. Nodes are known by
having this one's name.

A PID namespace would give commands of different jobs the same process ids, so a script that names a file `/tmp/x.$$` could
give a wrong answer. Asking the node about each signal would let `kill` be interrupted, which no shell expects.

**Cost.** On those kernels, a node lists the machine's processes at most once a second while it starts commands. Unless the
nodes run as root, a command gains nothing from a setuid program, and `pidfd_send_signal` seems not to exist.

A filter sees only numbers, so it is weaker than Landlock, and neither is a sandbox. A programmer can still aim at one of a
node's threads, at a node that was started after the command, or make 32-bit calls, just as they can lower its resource limits.

**Attacked.** `kill`, `killpg`, `tgkill`, `sigqueue`, `ptrace` and `pidfd_send_signal`, at both nodes of a machine. A command
can still kill its own children, and `timeout` works.
