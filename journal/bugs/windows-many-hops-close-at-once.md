# A query of small hopping windows runs out of memory, and ends, if its watermark jumps

- **Status:** open
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/streams/test_large_cuts.py::test_hopping_windows_that_each_fit_may_all_close_together`

**How it showed.** On two nodes of 256 MiB, a query counted 20,000 ids in windows of a day, every minute. Each window had 0.3 MB. When the load of old
records went idle, both nodes passed 430 MiB, and the job failed with no window. A live query of 5 MB windows ran well until all nodes were down for 100 s. Then it failed too, and
a node of 256 MiB reached 660 and restarted itself.

**Cause.** [A frontier is bounded](windows-backlog-outgrows-memory.md) by the records that it adds (`next_frontier` in `node/src/coordinator/window_driver.rs`), and not by
those already in the state. So a decision with few records or none closes every window that its watermark passes, and `Windowed::reduce` holds all their results at once.

**Tried.** Nothing yet.
