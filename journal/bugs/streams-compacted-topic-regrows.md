# A compacted topic that is cut short and grows again has records skipped in silence

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/external/test_torn_logs.py::test_an_existing_topic_that_is_cut_short_and_grows_again_is_read_whole_or_stops`, `tests/external/test_regrown_topics.py`

**How it showed.** The table had 400 of 500 records, though nothing had been compacted.

**Cause.** Any difference in the last chunk was put down to compaction, which can only remove messages.

**Fix.** The [fingerprint of the last message](../610-a-log-that-goes-back.md) is compared first, in any topic. That also catches new messages with the same
counts and times. If that message is gone, the last chunk is compared with the table as before, but a record that the chunk did not have now halts a compacted topic too.

By reading, a rewrite still goes unnoticed if the last chunk's offsets have expired, or compaction has emptied them, before a node looks.

**Cost.** One hash of each message, not timed. A sequencer's start usually reads one message again, in place of one chunk.
