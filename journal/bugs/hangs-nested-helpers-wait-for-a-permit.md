# A join with two small tables can deadlock on an idle node

- **Status:** fixed
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of hangs and memory
- **Tests:** `tests/faults/test_contention.py::test_a_join_with_two_small_tables_ends`, `tests/faults/test_circular_waits.py::test_a_task_ends_whose_helpers_all_wait_for_a_preempted_one`

**How it showed.** On a node of two threads, 7 of 21 runs gave no estimate and never ended.

**Cause.** A job with as many waiting tasks as threads starts no long work item, and the run queue took a preempted task's permit for one.
When the tasks were waiting for that very helper, nothing could go on.

**Fix.** The run queue tells resuming from starting, and holds back only the second ([630](../630-no-circle-of-waits.md)). That covers any
nesting of helpers, and the lock on a shared join table. A unit test in `node/src/scheduler/preemption.rs` closes the circle with barriers.

**Cost.** None that is known.
