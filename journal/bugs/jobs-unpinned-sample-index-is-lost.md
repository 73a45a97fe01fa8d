# The first query of a table fails if its sample's index is lost

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of batch jobs
- **Tests:** `tests/faults/test_reruns.py::test_a_query_goes_on_without_a_sample_whose_index_is_lost`

**How it showed.** With the index deleted before any query, the next one ended with "the index of a table's sample is lost".

**Cause.** `copy_index` succeeds without copying if the index is gone, though the planning node has it in memory and pins it. (By reading.)

**Tried.** Nothing yet.
