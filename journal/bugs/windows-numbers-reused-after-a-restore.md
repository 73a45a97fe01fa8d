# After a restore with an accepted loss, windows' numbers are used again, and a Kafka sink skips new windows

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_recovery_steps.py::test_a_name_and_a_number_never_stand_for_two_windows`, `tests/faults/test_recovery_steps.py::test_a_topics_sink_skips_no_new_window_after_a_restore`, `tests/faults/test_restored_streams.py::test_a_name_that_is_newer_than_the_backup_uses_no_number_twice`

**How it showed.** Windows 5 to 8 were others than readers had had. A sink trusted its offset, 13, and never sent the new windows below it.

**Cause.** Only `stream recover` skips numbers.

**Fix.** An accepted loss gives its stream a floor for windows' numbers: the time in milliseconds. A named query begins above it, one that was restored below it ends
before it publishes, and a sink passes over the gap. See [the decision](../681-what-a-restore-forgets.md).

**Cost.** That stream's named queries have numbers of 13 digits from then on, and a reader that resumes from before gets 409.
