# A program fails if its node's idle processes are killed once

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs
- **Tests:** `tests/programs/test_lost_scratch.py::test_a_python_job_outlives_one_killing_of_a_nodes_workers`, `tests/programs/test_lost_scratch.py::test_a_program_outlives_the_process_that_holds_its_namespaces`

**How it showed.** One SIGKILL to each resident Python worker failed the job in 8 of 10 runs. Killing the shell that holds a job's
namespaces did so in 4 of 4.

**Cause.** An attempt takes an idle process without asking whether it lives, so three dead ones use up a task's attempts. The holder of the
namespaces is never started again.

**Fix.** An idle process that has died, or lost its folder, is dropped before it gets a task. The namespaces are created again if their
holder has died. If that fails, so does the task: no command runs outside them instead.
