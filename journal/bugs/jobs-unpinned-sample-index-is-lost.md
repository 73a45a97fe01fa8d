# The first query of a table fails if its sample's index is lost

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs
- **Tests:** `tests/faults/test_reruns.py::test_a_query_goes_on_without_a_sample_whose_index_is_lost`

**How it showed.** With the index deleted before any query, the next one ended with "the index of a table's sample is lost".

**Cause.** `copy_index` succeeds without copying if the index is gone, though the planning node has it in memory and pins it.

**Fix.** A submit that finds no index to copy marks the segment as lost, and plans again without it. On a cluster that relays indexes, or
after 2 s, a submit does not wait for the copy. Its job is then [one that has lost both](jobs-both-indexes-are-lost.md).

**Cost.** A copy of each submission while it is planned.
