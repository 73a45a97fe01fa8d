# A node that must restart comes back, if it is told to stop in the last moment before that

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** the test suite, on a busy machine
- **Tests:** `tests/faults/test_runaway_threads.py::test_a_node_that_is_told_to_stop_just_before_it_is_replaced_stays_stopped`

**How it showed.** The test of [an earlier fix](security-restart-at-the-wrong-time.md) failed once: the node still ran 20 s after SIGTERM. That run's logs
were not kept. In others, the node had nobody to drain to, so the signal raced with the restart. The new test holds the process just there.

**Cause.** A task noted the signal, and might not run before the process was replaced. A signal that came after the last look at that note was lost too.

**Fix.** The signal's own handler makes the note, and ends the process if it is already being replaced. The old test is unchanged.

**Cost.** None.

**Attacked.** A tester sent SIGTERM or SIGINT to 107 nodes, in the first 0.3 s of a restart or once it was over, and none kept running. 82 exited with 0,
and 25 died of the signal, as a process does that is still starting. Single and repeated signals to a busy lone node gave 0, as before the fix. A job stayed exact
through each of three drains and a SIGINT on three nodes.
