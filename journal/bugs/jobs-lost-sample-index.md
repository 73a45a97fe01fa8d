# The loss of a sample's index fails a running job, and on S3 hangs its client and blocks `table add`

- **Status:** fixed
- **Class:** 3
- **Reported as:** batch 2, samples 12
- **Found by:** the authors of the `batch` and `samples` reports on `96875c7`
- **Tests:** `tests/faults/test_lost_sample_index.py::test_a_running_job_outlives_the_tables_sample`, `tests/faults/test_lost_sample_index.py::test_a_sample_that_was_lost_from_s3_is_built_again`, `tests/faults/test_lost_sample_index.py::test_a_running_job_outlives_the_index_of_its_sample`

**How it showed.** With the sample deleted and the nodes restarted, a job ended in an error. On S3, its events and
`table add` got temporary errors for ever.

**Cause.** Only the index says which rows a job's chunks hold, and it was kept as disposable data. On S3, an emptied
folder's marker was listed as a copy, and its absence was taken for a race with garbage collection.

**Fix.** The first job to pin a segment stores a copy of its index in `pinned-indexes/`, which running jobs fall back on
while the sample is built again. The index cannot be derived again, since it depends on the history of merges. So that
copy is like a table's own index: [a job that loses it too fails](jobs-both-indexes-are-lost.md). A listed copy that is not there is now passed over.

**Cost.** Each index that is queried is stored twice. A node's first query of a segment waits for one listing, and for
at most 2 s if it makes the copy.

**Attacked.** The copy was deleted too. The job fails with a clear error, which has an open entry of its own.
