# One job's partial results take its coordinator to six times `--memory`, and kill node after node

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs
- **Tests:** `tests/faults/test_partial_results.py::test_a_large_answer_leaves_its_coordinator_under_twice_its_memory`, `tests/faults/test_partial_results.py::test_a_job_with_a_large_answer_does_not_kill_node_after_node`

**How it showed.** On three nodes of 256 MiB, 64 reducers that each wrote 22 MB took the coordinator to 1,552 MiB. Where nodes were killed
at 640 MiB, the job killed 16 in 23 s and still ran.

**Cause.** Each partial result is bounded, but their sum is not, and the coordinator holds them outside any account. (By reading.)

**Tried.** Nothing yet.
