# An early answer runs a query out of memory on a larger cluster, though its exact answer fits

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs
- **Tests:** `tests/faults/test_partial_results.py::test_an_early_answer_does_not_fail_a_job_whose_exact_answer_fits`

**How it showed.** A grouping of a million wide rows ended on 3 threads, and with `--blocking`, but ran out of memory on 12.

**Cause.** Every partition sends its first 10,000 rows for an estimate, the coordinator concatenates them all, and a shortage there fails
the job's whole account. (By reading.)

**Tried.** Nothing yet.
