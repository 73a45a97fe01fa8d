# On a fast, quiet machine, a short job's only reducer is left on a slow node

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/faults/test_limits.py::test_a_single_reducer_with_large_state_is_moved_off_a_slow_node`

**How it showed.** That test failed once in `make test` with "the reducer was not moved". Run apart from the suite, it failed
11 times of 12, and 6 of 6 with 96875c7. It passed in three runs on a busy machine. The job ends rightly, in about 10 s.

**Cause.** Not traced. A reducer is moved only once an answer is later than its state would take to rebuild, and here no answer
may ever be that late. If so, the test demands a move that the design does not.

**Tried.** Nothing yet. The failure depends on the machine's load, so it is expected but, unlike the others, not strictly.
Until this is settled, the test cannot catch a regression in such moves.

**Cost.** None yet.
