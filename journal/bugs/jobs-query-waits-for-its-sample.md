# A query waits for a sample that is out of reach, though its table is at hand

- **Status:** fixed
- **Class:** 3
- **Reported as:** batch 7
- **Found by:** the author of the `batch` report on `96875c7`
- **Tests:** `tests/faults/test_store_outages.py::test_a_query_does_without_a_sample_that_is_out_of_reach`

**How it showed.** With the table on a disk, its sample in an S3 that had stalled, and cold caches, a query was not even
started.

**Cause.** Only a lost or damaged block of a sample was drawn from the table again. One that did not come was waited
for.

**Fix.** While the sample's store is away and the table is elsewhere, new queries are planned without the sample.
Running ones draw its blocks from the table, and go back to the sample as soon as its store answers.

**Cost.** Queries that begin in an outage have estimates from blocks, even if the sample is cached.

**Attacked.** By running, with S3 stalled and empty caches: a union and a join of two sampled tables, a scalar subquery, and
queries with receipts and `until_error` were all exact within 2 s.
