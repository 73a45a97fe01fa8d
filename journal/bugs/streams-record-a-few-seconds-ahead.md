# A load's last record before a pause, if it is up to 5 s and the lateness too far ahead, makes up to 5 s of the load late

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of a fix
- **Tests:** `tests/streams/test_odd_batches.py::test_a_record_a_few_seconds_ahead_makes_none_of_a_load_late`

**How it showed.** With a lateness of 1 s and records 10 ms apart, one that is 6 s ahead makes about 500 late. It is what
[the fix for a misdated record](streams-misdated-last-record-moves-the-front.md) left.

**Cause.** A pause believes a step of the lateness plus 5 s.

**Tried.** Without those 5 s, a load that ends with one record 6 s on never closes its last window, and the control of `test_a_sink_keeps_within_its_topics_limit` does just that.
The two send the same bytes until the pause ends, so one must give way. The reviewer advises dropping the 5 s, and closing that test's windows with three records.
