# A small node fails an answer that a larger coordinator has room to gather

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_partial_results.py::test_a_small_node_keeps_its_part_of_an_answer_that_a_large_one_gathers`

**How it showed.** On nodes of 2 GiB and 256 MiB, an answer of 220 MB was "too large to gather". `6bb287f8` gave it, with a peak of 191 MiB on the
small node.

**Cause.** [The bound on partial results](memory-partial-results-kill-coordinators.md) let reducers keep only what their own node could gather.

**Fix.** For the exact answer they keep what the largest node could gather, up to three quarters of their own node's memory.

**Cost.** None where all nodes have the same memory.
