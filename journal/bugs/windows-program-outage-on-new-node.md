# A continuous program's windows get errors if what it calls is down for over 10 s on a node where it has yet to succeed

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/streams/test_failed_windows.py::test_a_long_outage_only_delays_the_windows_of_a_program_that_has_yet_to_succeed_on_its_node`

**How it showed.** It is what the fix for `windows-program-outage-fails-windows` leaves. The same holds on a node where
every input that the command has taken was over 4 MiB.

**Cause.** With no input that is known to be sound, a node cannot tell an outage from a command that never works, or
from bad records.

**Tried.** Such a node tries for 10 s. The plan: keep a sound input in the shared store, so that a node which has
restarted or taken over has one. A command that has never succeeded anywhere can be told only by a status of its own,
such as `EX_TEMPFAIL`.

**Cost.** The first error of a command that never works comes 10 s later.
