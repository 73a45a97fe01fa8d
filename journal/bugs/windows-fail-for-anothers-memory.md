# A window that fits a node alone is published as an error because of another job's memory

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of hangs and memory
- **Tests:** `tests/faults/test_contention.py::test_another_jobs_memory_only_delays_a_window`, `tests/faults/test_answer_memory.py::test_a_window_of_nearly_all_the_memory_is_computed_beside_a_small_continuous_query`

**How it showed.** A window that needs 220 MiB of 256 got a final "ran out of memory" beside a job that held 60.

**Cause.** The failure was permanent once the window's own bytes passed three quarters of the node, whoever held the rest. So it was at any
size if the rest was in no account.

**Fix.** `failure_of_step` (`compute/src/budget/continuous.rs`) fails a window for good only if it, its partial results and its job's program
pass the whole budget. Any other goes on while the rest of the heap is small, and otherwise waits ([631](../631-who-pays-for-a-shortage.md)).
A batch query of over three quarters now waits for others too, and none is failed for a window's memory.

**Cost.** For one step, such a window can take the heap to 1.2 times the budget beside other jobs, and to 1.5 times beside none. One that is too
large waits for a large neighbour to go before it can show that, and holds up the windows after it.
