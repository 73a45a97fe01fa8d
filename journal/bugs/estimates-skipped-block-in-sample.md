# Rows of a skipped block failed a query, if that block was wholly in the sample

- **Status:** fixed
- **Class:** 5
- **Reported as:** samples 13
- **Found by:** the author of the `samples` report on `96875c7`
- **Tests:** `tests/sql/test_harmless_samples.py::test_rows_of_a_skipped_block_that_is_wholly_in_the_sample_cannot_fail_a_query`

**How it showed.** A cast failed on text in files that the filter rules out, only with `--sample-by`.

**Cause.** The plan lists no block that is wholly in the sample, so a mapper could not tell a skipped one from a needed one.

**Fix.** If there are such blocks, a mapper prunes them itself when it loads the job.

**Cost.** Their rows still count toward coverage.

**Attacked.** By running eleven queries whose cast or division fails only in skipped files: joins, a self-join, a union, `IN`, a median,
a distinct count and a top row; also in stages and blocking, under two sample keys and none. Each gave what it gives with no sample.
