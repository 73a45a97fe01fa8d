# Several greedy queries at once can take a node past twice its budget

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** a full run of the tests
- **Tests:** `tests/faults/test_isolation.py::test_several_greedy_queries_at_once_harm_only_themselves`, `crates/compute/src/budget/tests.rs::a_large_task_waits_until_a_failed_query_has_freed_its_memory`

**How it showed.** A node of 512 MiB reached 1,054 MiB. In 36 repeats on four crowded cores, one reached 1,029 MiB and another 806; most stayed under 590.

**Cause.** The budget counts what a failed query holds as about to be freed. But a task that has been preempted learns of its failure only
when it next gets a permit. One held 456 MiB for over 250 ms in that state, while the others filled the budget again.
The first guess was wrong: that the allocator kept freed memory. A trace showed a live heap of 980 MiB.

**Fix.** While failed queries hold a quarter of the budget and the node is short, a large task gives way and is tried again.
In 90 repeats the highest peak was 722 MiB.

**Cost.** A large task beside a query that runs out of memory may start again.
