# Before Linux 6.12, a command that looks for its node can kill it after every restart

- **Status:** open
- **Class:** 4
- **Reported as:** security 4
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_large_values.py::test_a_command_cannot_signal_a_nodes_thread_on_a_kernel_without_landlock`, `tests/faults/test_large_values.py::test_a_command_can_signal_what_it_has_started_on_a_kernel_without_landlock`, `tests/faults/test_large_values.py::test_a_command_cannot_kill_its_node_on_a_kernel_without_landlock`

**How it showed.** This is what is left of [a fixed bug](security-programs-that-seek-out-their-node.md) where Landlock is
off or cannot scope signals. It needs a programmer's token, and does not happen by accident.

**Cause.** Commands run as the nodes' user, in the nodes' PID namespace, and deaths are never counted against a job.

**Tried.** The case that was reported is mended. There each command gets a seccomp filter instead (`programs/src/signal_filter.rs`). It refuses to signal or trace
any node of the machine, a node's process group, or every process at once, and to join a node's group. Nodes are known by
having this one's name.

A PID namespace would give commands of different jobs the same process ids, so a script that names a file `/tmp/x.$$` could
give a wrong answer. Asking the node about each signal would let `kill` be interrupted, which no shell expects.

Three more ways were weighed, and none was built:

- *Naming the node's threads too, or every id older than the command.* That would pass the test and mend nothing. One command
  saw ten new threads of its node in 4 s, while a table was added and queried.
- *Allowing only the command's own ids.* They come from the same counter as those threads', and a filter cannot be extended from outside.
- *Counting a node's deaths against the jobs whose commands were running.* SIGKILL leaves no trace of its sender, and a continuous
  program has a command running at almost every death. So any count would also fail such a job when its node is killed that often for
  another reason.

**Cost.** On those kernels, a node lists the machine's processes at most once a second while it starts commands. Unless the
nodes run as root, a command gains nothing from a setuid program, and `pidfd_send_signal` seems not to exist. If a node
ends while a command runs, and one of the command's children is later given its id, the command cannot signal that child.

**Attacked.** `kill`, `killpg`, `tgkill`, `sigqueue`, `ptrace` and `pidfd_send_signal` are refused, at both nodes of a machine. A
command can still kill its own children, and `timeout`, `xargs -P` and Python's `subprocess` and `multiprocessing` work.

A second reader got through with one line of shell, so the bug stays open: `kill` also takes the id of any of a node's threads,
which `/proc` lists. A filter sees only numbers, and cannot name threads or nodes that start after the command. It does not
check 32-bit calls either.
