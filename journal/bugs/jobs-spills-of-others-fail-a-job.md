# Jobs that each fit `--disk` alone fail when they fill it together

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of hangs and memory
- **Tests:** `tests/faults/test_contention.py::test_jobs_that_fit_alone_wait_for_each_others_spills`

**How it showed.** Four of eight equal groupings ended with "the state does not fit on a node".

**Cause.** Admission never counts the disk. A full budget moves the reducer to a node that is as full, and uses up one of eight tries. (By
reading.)

**Tried.** Nothing yet.
