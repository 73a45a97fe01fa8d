# A join with two small tables can deadlock on an idle node

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of hangs and memory
- **Tests:** `tests/faults/test_contention.py::test_a_join_with_two_small_tables_ends`

**How it showed.** On a node of two threads, 7 of 21 runs gave no estimate and never ended.

**Cause.** `in_parallel` nests, and each level counted as waiting for a service. Once as many waited as there are threads, the run queue
withheld the permit of the innermost helper, which had been preempted. (By reading.)

**Tried.** Nothing yet.
