# A counter is lost if standard error passes through a filter

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](programs-late-output-lost.md)
- **Tests:** `tests/programs/test_program_values.py::test_a_counter_that_passes_through_a_filter_of_standard_error_is_not_lost`

**How it showed.** A mapper that began with `exec 2> >(tee log >&2)` counted 24 of 30 files.

**Cause.** A task ended once the command had exited and standard output had closed. The filter was then killed with the
counter still in it.

**Fix.** The task then waits up to 2 s for standard error to close. It cannot wait for `--timeout`, as it does for
standard output: a process that was started with `> /dev/null &` never closes it. What still runs after the 2 s is a
leftover, which the guide has always said is killed when the task ends. Nothing is promised of what it would have
written later.

**Cost.** A task that leaves a process holding its standard error takes 2 s longer. `> /dev/null 2>&1 &` avoids that.

**Attacked.** By running ten jobs. Counters came through `tee`, a second late, with no newline, and from a reducer's child. Leftovers that were silent, wrote
ten lines a second or flooded standard error delayed their job by 2 to 3 s, also with `--timeout 1s`, and a failure was not delayed. A line that is half written when the 2 s end is
read as it stands, so a leftover that paused for 4 s inside the number 100 counted 1.
