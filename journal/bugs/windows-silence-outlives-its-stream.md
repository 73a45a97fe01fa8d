# An alert that is working off a long silence outlives the drop of its stream

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/streams/test_first_windows.py::test_dropping_a_stream_ends_an_alert_that_is_working_off_a_silence`

**How it showed.** The job was still running 70 s after the drop. `6bb287f8` ended it in 4 s.

**Cause.** Only the search for the next frontier noticed a drop. Since [a silence is worked off within one cut](windows-alert-stops-after-a-thousand-empty.md), no new search begins meanwhile.

**Fix.** Each step of emitting checks that the stream still exists.

**Cost.** None. The node has that in memory.
