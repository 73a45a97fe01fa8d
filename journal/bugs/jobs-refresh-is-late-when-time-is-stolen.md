# Under the load of 80 analysts, a refresh can be late on a virtual machine that is denied part of its time

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/faults/test_deadlines.py::test_every_job_is_refreshed_within_10_s_under_the_full_load`, which fails only on such a machine, and so cannot be marked as strictly expected to fail

**How it showed.** That test failed three times, with the builds of two commits, while the kernel reported 10 to 22% of its time
as stolen. In the two runs that were examined, one or two jobs of 84 were late; the wait that was printed is 11.5 s. No answer was wrong.

**Cause.** Not traced. The stolen time is only a correlation. Sixteen nodes on four cores have little to spare.

**Tried.** Nothing in the engine. The tests now [leave cores idle](changed-tests.md), which lowers the stolen time.

**Cost.** None.
