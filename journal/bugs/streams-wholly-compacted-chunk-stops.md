# A healthy stream stops if compaction left no record of its last chunk, and was then turned off

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** the developer who fixed [the wider case](streams-once-compacted-topic-stops.md)
- **Tests:** `tests/external/test_truncated_topic.py::test_a_topic_whose_last_chunk_was_all_compacted_away_does_not_stop_its_stream`

**How it showed.** A stream read 100 messages. While its node was down, newer messages replaced all their keys, the broker compacted them away, and
`cleanup.policy` was set to `delete`. The stream stopped and said so, though it had missed nothing.

**Cause.** Only a record that survives in the last chunk's range shows that the topic was compacted.

**Tried.** The comparison with the table was built, and settles every range that has a survivor. It does not excuse an empty one: a topic that was
cut short and grew again may have only an aborted transaction at those offsets, and new records before them, which would be skipped in silence.
Searching earlier chunks for a survivor was not built. That search has no bound, and a standby replaces a sequencer that stores nothing for some seconds.
