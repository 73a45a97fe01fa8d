# After a restore with an accepted loss, windows' numbers are used again, and a Kafka sink skips new windows

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_recovery_steps.py::test_a_name_and_a_number_never_stand_for_two_windows`, `tests/faults/test_recovery_steps.py::test_a_topics_sink_skips_no_new_window_after_a_restore`

**How it showed.** Windows 5 to 8 were others than readers had had. A sink trusted its offset, 13, and never sent the new windows below it.

**Cause.** Only `stream recover` skips numbers. (By reading.)

**Tried.** Nothing yet.
