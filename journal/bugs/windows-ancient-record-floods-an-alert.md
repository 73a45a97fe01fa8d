# One record of 1970 in a stream's first batch floods an alert with empty windows for days

- **Status:** open
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_alert_reach.py::test_one_misdated_record_in_a_first_batch_does_not_hold_up_an_alert`

**How it showed.** The alert published an empty window for each second since 1970.

**Cause.** Nothing is late before the first watermark, and empty windows start at the least window that has state. (By reading.)

**Tried.** Nothing yet.
