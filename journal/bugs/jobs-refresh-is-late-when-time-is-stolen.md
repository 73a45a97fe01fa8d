# Under the load of 80 analysts, a refresh can be late on a virtual machine that is denied part of its time

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/faults/test_deadlines.py::test_every_job_is_refreshed_within_10_s_under_the_full_load`, whose check of refreshes is expected to fail, though not strictly, since it often passes

**How it showed.** That test failed three times, with the builds of two commits, while the kernel reported 10 to 22% of its time
as stolen. In the two runs that were examined, one or two jobs of 84 were late; the wait that was printed is 11.5 s. No answer was wrong.
It failed a fourth time, with a wait of 12.0 s, with most cores idle; the stolen time was not recorded. With none stolen, both
builds then passed twice.

**Cause.** Not traced. The stolen time is only a correlation. Sixteen nodes on four cores have little to spare.

**Tried.** Nothing in the engine. The tests now [leave cores idle](changed-tests.md), which lowers the stolen time.

**Cost.** None.
