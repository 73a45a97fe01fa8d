# A healthy stream stops if compaction left no record of its last chunk, and was then turned off

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the developer who fixed [the wider case](streams-once-compacted-topic-stops.md)
- **Tests:** `tests/external/test_truncated_topic.py::test_a_topic_whose_last_chunk_was_all_compacted_away_does_not_stop_its_stream`, `tests/external/test_truncated_topic.py::test_a_survivor_of_an_earlier_chunk_excuses_a_last_chunk_that_was_compacted_away`

**How it showed.** A stream read 100 messages. While its node was down, newer messages replaced all their keys, the broker compacted them away, and
`cleanup.policy` was set to `delete`. The stream stopped and said so, though it had missed nothing.

**Cause.** Only a record that survives in the last chunk's range shows that the topic was compacted.

**Fix.** A range with no message at all, not even an aborted one, is excused if the last message before it is in a chunk that the table vouches for, or if there is none.
The search goes back by doubling steps over offsets that are empty, and so reads little.

**Cost.** The stream still stops if that message's decision is older than `--history`.
