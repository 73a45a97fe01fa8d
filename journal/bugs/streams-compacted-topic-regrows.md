# A compacted topic that is cut short and grows again has records skipped in silence

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/external/test_torn_logs.py::test_an_existing_topic_that_is_cut_short_and_grows_again_is_read_whole_or_stops`

**How it showed.** The table had 400 of 500 records, though nothing had been compacted.

**Cause.** Any difference in the last chunk was put down to compaction, which can only remove messages. (By reading.)

**Tried.** Nothing yet.
