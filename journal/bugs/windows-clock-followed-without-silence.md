# Once a stream has been live, a sender that falls behind or goes offline has its records called late, whatever `--idle` says

- **Status:** fixed
- **Class:** 2
- **Reported as:** windows 3
- **Found by:** the author of the `windows` report on `96875c7`
- **Tests:** `tests/streams/test_watermarks.py::test_a_backlog_is_on_time_within_the_idle_period`, `tests/streams/test_watermarks.py::test_an_upstream_that_has_fallen_behind_is_not_late_for_ever`

**How it showed.** With `--idle 1h`, 7 of 10 records of a 10 s backlog were late. A sender that stalled for 6 s and went
on in order had every later record called late.

**Cause.** A partition that had seen a live record followed the clock after half a second of silence, and only a record
that was on time ended that mode.

**Fix.** The mode is gone. A silent partition follows the other partitions' event time, and the clock only while the
whole stream has been silent for `--idle`. Any record ends the silence.

**Cost.** The last windows before a silence come `--idle` (5 s) after the last record, where they came after the
lateness. A sender of nothing but late records holds the windows open. A silent partition reads every head at each
probe, so probes are spaced by 15 ms for each partition: on a stream of 256, an idle one follows up to 4 s behind.

**Attacked.** On streams of 1, 16 and 256 partitions, the last window came 7, 8 and 11 s after the last record, on a
busy machine, and the windows held every record.
