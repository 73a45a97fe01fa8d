# A window that is too large only over all its reducers gets no error, and stops its query

- **Status:** open
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/streams/test_large_cuts.py::test_a_window_that_is_too_large_fails_alone_however_it_is_divided`

**How it showed.** On two nodes of 256 MiB with no other job, a window of 640 MB had 32 reducers. They were moved again and again, with "a window waits for memory
that other work holds". The job stayed `running` with no window, and a node reached 686 MiB. On one smaller node, the whole job failed instead. With one reducer such a window gets its error, and the query goes on.

**Cause.** [The bound on a cut's partial results](memory-partial-results-kill-coordinators.md) leaves out continuous jobs. They are in no account, so
`failure_of_step` (`compute/src/budget/continuous.rs`) takes the window's own for other work's memory, and waits for them. (By reading.)

**Tried.** Nothing yet.
