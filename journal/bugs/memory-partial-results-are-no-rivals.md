# Queries that each fit alone run out of memory beside each other's partial results

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs
- **Tests:** `tests/faults/test_partial_results.py::test_queries_that_fit_alone_wait_for_each_others_memory`

**How it showed.** Of eight groupings at once with 33 reducers, on two nodes of 256 MiB, six or seven failed. In turn, all ended.

**Cause.** The jobs' partial results filled the coordinator's heap outside every account, and whichever query was merging an estimate failed.

**Fix.** The test passes since [a shortage costs only the early answer](memory-early-answer-fails-its-job.md), and each job's partitions send
a sixteenth of the memory for one. Partial results are [bounded for each job](memory-partial-results-kill-coordinators.md), but are still in no
account. By reading, several large *exact* answers that cannot spill could therefore still fail each other.

**Cost.** None of its own.
