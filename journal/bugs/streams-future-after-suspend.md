# After a machine sleeps, good records are called `future` for up to 10 s

- **Status:** fixed
- **Class:** 2
- **Reported as:** streams 13a
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_stream_clocks.py::test_records_that_are_sent_just_after_a_machine_wakes_are_on_time`

**How it showed.** The date moved by 600 s while the monotonic clock stood still, and the next record was in no window.

**Cause.** The cluster's time is carried forward by the monotonic clock, and was synchronised only every 10 s of it.

**Fix.** A wall clock that has moved by over a second against the monotonic one makes every caller wait for a new
synchronisation.

**Cost.** None.

**Attacked.** By running it on three nodes. If all woke together, every record was on time. If two were silent for a
second, [records were `future` for 10 s](streams-future-until-the-next-sync.md), which is fixed.
