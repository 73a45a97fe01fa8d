# A continuous program has no windows for as long as one node alone cannot run its only mapper or reducer

- **Status:** open
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/streams/test_programs_after_outages.py::test_a_mapper_leaves_the_one_node_that_cannot_reach_its_service`

**How it showed.** A mapper's service was out of reach of one node of three, and its stream had one partition. The job published nothing and moved nothing until
that ended, a minute later. So did a job with `--reducers 1`, whose reducer called the service. With three of each, the work left that node.

**Cause.** A task waits out an outage where it is, and reports no failure (`run` in `programs/src/shell.rs`). Only the rules for stragglers would move it, and they need
other tasks to compare it with.

**Tried.** Nothing yet.
