# A running job fails if the store loses both the index of its table's sample and the jobs' copy of it

- **Status:** open
- **Class:** 5
- **Reported as:** batch 2
- **Tests:** `tests/faults/test_lost_sample_index.py::test_a_running_job_outlives_the_index_of_its_sample`

**How it showed.** With the sample's index deleted from both `indexes/` and `pinned-indexes/`, and the nodes restarted, a
running job ends with "the index of a table's sample is lost; run the job again". No answer is wrong.

**Cause.** Only the index says which rows the job's chunks hold, and it depends on the history of the sample's merges.

**Tried.** A second copy, which covers [the loss of the sample alone](jobs-lost-sample-index.md). The plan is for such a
job to start again without a sample, and to show nothing until it has passed the coverage that its clients have seen.
That gives a running job a second plan, against the promise that a job has one, by which receipts and checkpoints are checked.
It has not been attempted. The fault is the lasting loss of two stored objects, so no wait would mend it.

**Cost.** None.
