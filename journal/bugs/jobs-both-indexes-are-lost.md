# A running job fails if the store loses both the index of its table's sample and the jobs' copy of it

- **Status:** open
- **Class:** 5
- **Reported as:** batch 2
- **Found by:** the author of the `batch` report on `96875c7`
- **Tests:** `tests/faults/test_lost_sample_index.py::test_a_running_job_outlives_the_index_of_its_sample`

**How it showed.** With the sample's index deleted from both `indexes/` and `pinned-indexes/`, and the nodes restarted, a
running job ends with "the index of a table's sample is lost; run the job again". No answer is wrong.

**Cause.** Only the index says which rows the job's chunks hold, and it depends on the history of the sample's merges.

**Tried.** A second copy, which covers [the loss of the sample alone](jobs-lost-sample-index.md). The plan is for such a
job to start again without a sample, and to show nothing until it has passed the coverage that its clients have seen.
That gives a running job a second plan, against the promise that a job has one, by which receipts and checkpoints are checked.
The fault is the lasting loss of two stored objects, so no wait would mend it. Three other ways were traced through the code,
and none was built:

- Building the segment again. Its id is a digest of an index that includes its files' paths and times, so a new build has
  another id, and nothing is left by which to check that its blocks hold the same rows. If they did not, checkpoints of the
  old blocks would be added to the new ones, and the exact answer would be wrong.
- Treating the lost sample as empty. A node that still has the index in memory would go on leaving the sample's rows out of
  the table's blocks, so the nodes would disagree, with the same result.
- Having the coordinator run a second job without a sample, and commit that one's result. That is safe, but needs planning
  against pinned versions, and its own rules for cancels, takeovers, outputs and quotas. It is what the error asks the user to do.

**Cost.** None.
