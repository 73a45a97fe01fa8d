# A query that fits a node alone runs out of memory because of a younger one

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of hangs and memory
- **Tests:** `tests/faults/test_contention.py::test_a_query_that_fits_alone_does_not_fail_beside_a_younger_one`

**How it showed.** A join whose small side loads slowly failed in 4 of 4 runs, if a long query was submitted 0.1 s after it.

**Cause.** An older query neither waits for a younger one's memory nor makes it give way. (By reading.)

**Tried.** Nothing yet.
