# An alert for silence that holds only at some minutes of the hour is accepted, and never fires

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/streams/test_alert_conditions.py::test_an_alert_for_part_of_each_hour_is_refused`

**How it showed.** It is what [the last fix](windows-alert-that-cannot-fire.md) leaves. `n = 0 AND minute(window_start) = 30` was accepted without `empty_windows`.

**Cause.** The condition is tried on 24 empty windows that are seven hours apart, so all are at the minute of the submit. By reading, one for a day of the month is missed too.

**Tried.** Nothing yet. More probes would only narrow the gap.
