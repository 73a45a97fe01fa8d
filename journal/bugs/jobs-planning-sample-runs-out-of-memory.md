# A query is refused, or not, by whether its planning sample runs out of memory before it runs out of time

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the test suite, on a busy machine
- **Tests:** `tests/faults/test_cancellation.py::test_a_costly_join_is_left_to_the_job_where_it_can_be_cancelled`

**How it showed.** That test failed in three of four runs of 96875c7 on a busy machine, with a refusal for lack of
memory.

**Cause.** A planning sample was given up after a second of processor time, but a join can fill 2 GiB sooner.

**Fix.** It is also given up once it holds 256 MiB.

**Cost.** Such a query is planned without a sample.

**Attacked.** By running, on a node of 256 MiB: two joins that multiply their rows, and a grouping by long texts, were all accepted.
