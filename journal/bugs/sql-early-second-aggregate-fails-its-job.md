# An early answer with a large second aggregate can run its coordinator out of memory, and so fail the job

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** repeated runs of a test on crowded cores
- **Tests:** `tests/faults/test_large_state.py::test_outer_groups_that_are_not_spread_fail_their_job_and_spare_its_nodes`

**How it showed.** In 4 of 14 runs, the test's job failed with "ran out of memory", and not with the advice to spread its groups.

**Cause.** Partitions could send a quarter of a node's memory for any answer. When a cut fell just under that, the coordinator needed 204 to 248 MiB of its 256 to merge it.
Running out fails every task of the job on that node, so withholding the estimate did not save the job. Scaled totals had no such check at all.

**Fix.** An early answer's state may take an eighth, scaled or not, and is withheld beyond that. The test is unchanged.

**Cost.** A job whose second aggregate takes between an eighth and a quarter of a node gives no further estimates before its exact answer.
