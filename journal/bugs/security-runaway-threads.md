# A step that ignores the memory alarm or a cancel kills or wedges its node

- **Status:** fixed
- **Class:** 3
- **Reported as:** security 6, security 16
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_runaway_threads.py::test_a_node_gets_back_a_thread_that_ignores_its_cancel`, `tests/faults/test_runaway_threads.py::test_a_node_outlives_a_step_that_ignores_the_memory_alarm`, `tests/faults/test_costly_steps.py::test_a_cancelled_job_gives_its_thread_back`

**How it showed.** The client was told that its query "was stopped", and the thread went on until the kernel killed the
node, or for hours.

**Cause.** Containment is cooperative, and a thread inside a library's kernel can be neither killed nor unwound.

**Fix.** A backstop that needs no list of functions (`budget/runaway.rs`). The allocator stops a failed query's thread
for good once the heap passes 1.75 times the budget. A thread that has computed for 10 s without a check, 7 s of them
after its job ended, is given up too. The statement is then refused for an hour, and the node drains and executes itself
again, under the same process id. Other jobs move or recover, as after any drain. Parking the thread by a signal was
rejected: it may hold a lock, and its memory never comes back.

**Cost.** Such a query costs each node that it reached a restart, and that node's clients a failover, so a determined
analyst can [still make others late](security-restarts-without-end.md). A step of a job that nobody cancels keeps its thread. Private and embedded nodes do
not restart.

**Attacked.** A cancelled query held a thread on each of three nodes at once: all three restarted, and another user's
job ended with the right sum. 80 queries at a time, wide joins and queries refused for memory caused no restart. Two
faults were found and [mended](security-restart-at-the-wrong-time.md), and another spelling [still restarts a
node](security-restarts-without-end.md).
