# A window that fits a node alone is published as an error because of another job's memory

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of hangs and memory
- **Tests:** `tests/faults/test_contention.py::test_another_jobs_memory_only_delays_a_window`

**How it showed.** A window that needs 220 MiB of 256 got a final "ran out of memory" beside a job that held 60.

**Cause.** The failure was permanent once the window's own bytes passed three quarters of the node, whoever held the rest. (By reading.)

**Tried.** Nothing yet.
