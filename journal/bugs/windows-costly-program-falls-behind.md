# A continuous program with one-second windows falls ever further behind on a node that new queries keep busy

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** the first chaos run with the cache of columns on
- **Tests:** `tests/faults/test_faults.py::test_every_promise_holds_while_columns_come_from_the_cache`

**How it showed.** In two runs of two, on five nodes that shared four cores, the program's windows came in ever larger batches, and at last none came
for 120 s. The continuous SQL queries kept up in the run that was examined, and no answer was wrong.

**Cause,** by reading. Its one reducer starts a pipeline for each window. Continuous jobs have [a floor of 20%](../130-scheduling.md) of a node, and openings take all that the
floors leave. With the cache on, two clients ask short queries without a pause. A job that needs more than its floor falls behind, and each cut then closes more windows than
the last, and publishes none until it has evaluated them all. The same faults pass with the cache off.

**To try.** Give a continuous job that is behind a larger share, bound the windows of one cut, and measure what tracing adds to each pipeline's start.
