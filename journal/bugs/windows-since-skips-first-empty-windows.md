# An alert with `--since` leaves out the empty windows at its start

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_alert_reach.py::test_an_alert_from_the_middle_of_a_stream_has_its_empty_windows`, `tests/streams/test_first_windows.py::test_an_alert_that_is_submitted_before_its_load_has_its_empty_windows`

**How it showed.** A feed was dead from minute 10 to 20. An alert from minute 12 reported none of its eight empty windows.

**Cause.** A query was taken to precede its stream if any partition had no watermark at its starting chunk.

**Fix.** One on-time record before the job's first window, in any partition, shows that the stream had begun. The submit cannot always
know of it, so the coordinator also looks in the chunks' decisions, until the job's first window is settled.

**Cost.** Until then, each cut of a job with empty windows reads some decisions again.
