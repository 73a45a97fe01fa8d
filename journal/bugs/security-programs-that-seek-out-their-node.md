# A command that looks for its node and kills it does so again after every restart

- **Status:** fixed
- **Class:** 4
- **Reported as:** security 4
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_large_values.py::test_a_program_that_kills_nodes_does_not_kill_them_after_every_restart[kills_its_grandparent]`

**How it showed.** A mapper that reads its node's process id from `/proc` and kills it. It needs the programmer role,
and does not happen by accident.

**Cause.** Commands run as the nodes' user, in the nodes' PID namespace. Deaths are never counted against a job, since
ordinary kills must fail none.

**Fix.** Each command runs in a Landlock domain that scopes signals, so it can signal and trace only what it has started.
That needs neither root nor namespaces. The plan had been a PID namespace, but commands of different jobs and nodes would
then have the same process ids, and a script that names a file `/tmp/x.$$` could give a wrong answer.

**Cost.** It needs Linux 6.12 with Landlock on. Elsewhere [a seccomp filter](security-old-kernels-let-commands-kill-nodes.md) protects
the nodes only in part, and this test is skipped.
Each command's start takes a short-lived thread. A command cannot signal a process that another started, and unless the
nodes run as root, it gains nothing from a setuid program such as `sudo`. This is still no sandbox: a programmer can lower
the node's resource limits, or damage its files.

**Attacked.** Commands that use `timeout`, kill their own children, link or move files between folders, start a pool of
Python processes or mount in a namespace of their own all work as before. A command inherits two more descriptors, which
name its namespaces.
