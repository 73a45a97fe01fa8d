# One job's partial results take its coordinator to six times `--memory`, and kill node after node

- **Status:** fixed
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs
- **Tests:** `tests/faults/test_partial_results.py::test_a_large_answer_leaves_its_coordinator_under_twice_its_memory`, `tests/faults/test_partial_results.py::test_a_job_with_a_large_answer_does_not_kill_node_after_node`, `tests/faults/test_answer_memory.py::test_many_reducers_of_wide_rows_give_an_estimate_within_the_memory`, `tests/faults/test_answer_memory.py::test_an_exact_answer_that_no_node_could_gather_fails_with_advice`

**How it showed.** On three nodes of 256 MiB, 64 reducers that each wrote 22 MB took the coordinator to 1,552 MiB. Where nodes were killed
at 640 MiB, the job killed 16 in 23 s and still ran.

**Cause.** Each partial result was bounded, but not their sum, either at the coordinator or among the copies that reducers keep.

**Fix.** At both ends, those of one cut of a batch job may take a third of the node's memory (`node/src/jobs/partial_results.rs`). The
coordinator learns each size before it reads. Past that an early cut has no answer, and the last fails the job. SQL's partitions also
send fewer rows for an estimate, and a program's answer is built under checks of the budget ([631](../631-who-pays-for-a-shortage.md)).
A cut of a continuous job cannot be left out, and has no such bound yet.

**Cost.** An exact answer that must be gathered whole, and is over a third of `--memory`, always fails.
