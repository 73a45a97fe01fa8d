# An early answer runs a query out of memory on a larger cluster, though its exact answer fits

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs
- **Tests:** `tests/faults/test_partial_results.py::test_an_early_answer_does_not_fail_a_job_whose_exact_answer_fits`, `tests/faults/test_answer_memory.py::test_a_query_that_is_greedy_only_in_its_early_answers_finishes`, `tests/faults/test_answer_memory.py::test_an_estimate_of_very_wide_rows_shows_the_first_that_fit`

**How it showed.** A grouping of a million wide rows ended on 3 threads, and with `--blocking`, but ran out of memory on 12.

**Cause.** Each partition sent 10,000 rows, and merging them ran under the job's own account, which stays failed once it has failed.

**Fix.** At a reducer, a stage and the coordinator, early answers run under accounts of their own, which fail first and alone
(`compute/src/budget/early_answer.rs`). The partitions together send a sixteenth of a node's memory, so the query also keeps its
estimates ([631](../631-who-pays-for-a-shortage.md)).

**Cost.** An estimate of very wide rows shows fewer than 10,000. A partition that trims its rows sorts them, and makes a whole pass at its next refresh.
