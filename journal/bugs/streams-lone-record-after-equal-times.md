# In a load whose records share their times, a last batch that is a few seconds too far ahead makes up to 5 s of the load late

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** the developer who fixed [the wider case](streams-record-a-few-seconds-ahead.md)
- **Tests:** `tests/streams/test_odd_batches.py::test_a_lone_record_a_few_seconds_ahead_makes_none_of_a_load_late`

**How it showed.** A load has 100 records for each whole second, and a lateness of 1 s. A batch of one record is 6 s ahead, and a pause follows.

**Cause.** Equal times show no pace, so `Tail::corroborated` allows such a batch a sender's pause of 5 s.

**Tried.** Dropping that allowance is one line. But `test_a_sink_keeps_within_its_topics_limit` closes its window with a batch of just this shape, so that test would have to change.
