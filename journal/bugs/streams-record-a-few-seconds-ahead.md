# A load's last record before a pause, if it is up to 5 s and the lateness too far ahead, makes up to 5 s of the load late

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of a fix
- **Tests:** `tests/streams/test_odd_batches.py::test_a_record_a_few_seconds_ahead_makes_none_of_a_load_late`

**How it showed.** With a lateness of 1 s and records 10 ms apart, one that is 6 s ahead makes about 500 late. It is what
[the fix for a misdated record](streams-misdated-last-record-moves-the-front.md) left.

**Cause.** A pause believes a step of the lateness plus 5 s.

**Fix.** The 5 s are allowed only after records that share their times, and so show no pace, and only to a step that most of a batch has taken. [That case](streams-lone-record-after-equal-times.md) stays open.

**Cost.** A finished load whose last record is out of step keeps its last window open for longer.
