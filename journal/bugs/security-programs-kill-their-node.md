# A command that signals its parent, or takes too much memory, kills every node after every restart

- **Status:** fixed
- **Class:** 3
- **Reported as:** security 4
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_large_values.py::test_a_program_that_kills_nodes_does_not_kill_them_after_every_restart`

**How it showed.** With `kill -9 $PPID`, or 1.1 GB in a container of 1 GiB, each node that took the job up died, and
none lived to take a cancel.

**Cause.** The node was the command's parent, and nothing limited the command's memory.

**Fix.** A shell stands between the two, and sets `oom_score_adj` to 1000. The resident memory of a task's processes is
polled every 25 ms, and the attempt fails beyond `--memory`, or 512 MiB if that is more. `RLIMIT_DATA` was rejected,
since runtimes reserve far more than they use.

**Cost.** One more `fork` for each task. A command that needs more than `--memory` now fails. One that exits with 129 to
143 is reported as killed by that signal.

**Attacked.** On a node of 512 MiB, commands that held 400 MiB, mapped 8 GiB untouched, or shared 300 MiB among four
processes all finished. One of 700 MiB failed with the cause. Exit statuses, signals and standard error came through the
new parent.
