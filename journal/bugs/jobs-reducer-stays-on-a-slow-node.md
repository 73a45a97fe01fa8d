# On a fast, quiet machine, a short job's only reducer is left on a slow node

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the test suite, in `make test`
- **Tests:** `tests/faults/test_limits.py::test_a_single_reducer_with_large_state_is_moved_off_a_slow_node`, `crates/protocol/src/health/vitals.rs::other_threads_do_not_hide_that_the_work_stands_still`, `crates/node/src/cluster/health.rs::a_process_that_stands_still_for_a_tick_is_seen_to`

**How it showed.** That test failed once in `make test` with "the reducer was not moved". Run apart from the suite, it failed
11 times of 12, and 6 of 6 with 96875c7. It passed in three runs on a busy machine. The job ends rightly, in about 10 s.

**Cause.** There were two.

- A node's slowdown set the time that its compute threads wanted against the processor time of the whole process. Whenever
  a mostly stopped node does run, its network and timer threads catch up, and with cores to spare they do so all at once. Running
  a twentieth of the time at real-time priority, it reported 3 to 7, and `starved` begins at 6. At a fifteenth, two jobs of
  three were not moved for over 9 s, and took 10.6 s instead of 3.5. On busy cores it reported 7 to 12, and moved after 2 s.
- The test raced the machine. A reducer stays until an answer is later than its state would take to rebuild, and this one's
  state grows to some 500 MB within seconds. So a fast machine may rightly finish without a move.

**Fix.** A node also measures for how much of their busy time its compute threads were running or waiting for a core
(`scheduler/usage.rs`). If that is under a sixth, the slowdown is taken from it, but is at most three times what it would have
been. Time in which the rest of the process is seen to run does not count as a standstill, so threads that wait for a core, a
stage, a program or a store read as before. The test's query is [now costly to evaluate](changed-tests.md), and it
demands the move again.

**Cost.** A node that has work reads one file in `/proc` for each compute thread, ten times a second. While those threads
mostly stand still, it wakes every 5 ms. A kernel with no `schedstat` gets the old reading.

**Attacked.** The first version took a thread that lends its place to a stage for one that stands still: a healthy node that
ran a join reported 3, which triples the waits for stragglers if most nodes do, and on busy cores once 6. Hence the check that
the rest of the process runs, with which the same join reports 1; no test runs that join. Waits for a store, a disk, a lock or a
program were only reasoned about, and on a node whose timers are some 25 ms late they can still count. The test passed 24 times
of 24 on quiet cores with an optimised build. A rush on 16 nodes that share one core still moves nothing.
At a load of 12 for each core, where the other nodes are slow too, one
run did not move the reducer in the 150 s that it was given: the node was found starved only now and then, and the time allowed
for a rebuild grows with the others' slowdown. Neither rule has changed.
