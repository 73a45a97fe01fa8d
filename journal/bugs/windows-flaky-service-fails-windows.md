# A service that fails only some calls gives a continuous program's windows errors, for good

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](windows-program-outage-fails-windows.md)
- **Tests:** `tests/streams/test_failed_windows.py::test_a_service_that_fails_only_some_calls_only_delays_a_window`

**How it showed.** For 22 s, a mapper failed half of its calls at random. Of 42 windows, 4 had an `error`.

**Cause.** A failure counted against its records whenever the next call, on a sound input, happened to succeed. That the
command had failed on that same input a moment before was forgotten.

**Fix.** Once a command has failed on a sound input, a node counts none of its failures until it has succeeded on that
input four times in a row. This makes such an error rare, and cannot rule it out: a command that fails one input three
times, and no other, looks just like one that was given a bad record.

**Cost.** After an outage, the first bad record is tried four more times, which delays its window's error by 1 to 16 s.
While the service stays flaky, that error can wait for minutes.

**Attacked.** By running a mapper, and then a reducer, on two nodes, that failed half of their calls at random for 20 s,
with a bad record afterwards. Each job had just one failed window, and all its 230 good records in the others.
