# Where `ptrace` is forbidden, a killed member of a pipeline shortens an exact answer

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/faults/test_weakened_guards.py::test_a_killed_member_of_a_pipeline_never_shortens_an_answer`

**How it showed.** It gave 1 line for 5.

**Cause.** The death is seen only by tracing, and the node merely warns that it cannot.

**Fix.** A node that cannot trace a command refuses the task, so it moves to one that can. If none can, the job fails and says why. Python's
jobs need no tracing. [The operator may opt out](../692-what-a-pipeline-hides.md) with `--allow-untraced-commands`.

**Cost.** A cluster that forbids `ptrace` runs no commands until its operator acts.
