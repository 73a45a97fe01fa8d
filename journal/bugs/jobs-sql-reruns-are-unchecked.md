# Nothing checks that a rerun of SQL gives the same rows

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs
- **Tests:** `tests/faults/test_differing_attempts.py::test_a_planted_difference_fails_the_job`, `tests/faults/test_differing_attempts.py::test_random_queries_have_one_digest_from_the_sample_the_cache_and_the_table`, `crates/sql/src/tests/reruns.rs::random_queries_have_the_same_digests_in_batches_of_any_size`, `crates/sim/tests/stories/digests.rs::a_job_fails_rather_than_mix_two_attempts_of_a_stage`

**How it showed.** [Two attempts that placed rows differently](jobs-rerun-places-rows-by-position.md) met in one exact answer, with no error.

**Cause.** The digest of a query's chunk was always 0, and a stage's output had none.

**Fix.** [Both have digests](../690-digests-for-sql.md). A job whose attempts differ fails, and says why.

**Cost.** One more pass over each chunk's and each stage's output, and one more merge for a stage that aggregates. Not measured.
