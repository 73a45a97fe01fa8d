# A continuous program's windows get errors if what it calls is down for over 10 s on a node where it has yet to succeed

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/streams/test_failed_windows.py::test_a_long_outage_only_delays_the_windows_of_a_program_that_has_ever_succeeded`

**How it showed.** It is what the fix for `windows-program-outage-fails-windows` left: a node that had restarted or
taken over during an outage published errors after 10 s. So did a node where every input had been over 4 MiB.

**Cause.** An outage is told from bad records by an input that is known to be sound. A node kept that only in its memory,
and only if it could keep all of it.

**Fix.** A node also puts such an input in the shared store, at its first success and then once a minute, and a node
that has none reads it there. Of a larger input it keeps the start, once the command has succeeded on that alone.
[A command that has never succeeded](windows-program-outage-before-first-success.md) still has only 10 s.

**Cost.** For each command of a continuous job, a node writes up to 4 MiB a minute below `sound-inputs/`, and with large
inputs runs the command once more each minute. While the start alone fails, or the store is away, it does so for each large input.

**Attacked.** After every node was restarted, a reducer's outage of 15 s only delayed its windows, and a bad record still
failed just its own. So it did, 10 s later, if the stored input was damaged or the command needed the end of a large one.
