# An existing topic that is cut short and grows again has records skipped in silence

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** the tester of clients and connectors, by reading
- **Tests:** `tests/external/test_truncated_topic.py`

**How it showed.** A stream read 200 messages. While its node was down, the broker lost the last 100, and took 300 more. The table had 400 rows of 500, and nothing said so.

**Cause.** A stream keeps only an offset. A log that is cut short was noticed only while its end was still below that.

**Fix.** Whenever a sequencer starts on an existing topic, it replays the last chunk that had records. If the counts or the greatest event time
differ from the decision's, the stream stops and says so.

This is a comparison of contents, since no leader epoch is stored. By reading, it cannot tell if that chunk has begun to expire, if the topic is compacted or its settings cannot be read,
or if the new messages have the same counts and leave the greatest event time as it was. The test cuts a segment of one broker, as a power cut does: no election was tried.

**Cost.** A sequencer's start reads one chunk again, with a reader of its own. A build that parses that chunk differently from the one that decided it would stop the stream too.

**Attacked.** A tester upgraded two nodes from the build before, and then killed, paused or restarted them, or deleted records, 57 times, under topics with transactions,
bad records, brokers' timestamps, retention and compaction. No stream stopped, every count was exact, and a cut was also noticed by a node that had only been paused.
But a topic that [was no longer compacted stopped its stream](streams-once-compacted-topic-stops.md), and [a lost aborted transaction goes unnoticed](streams-lost-aborted-tail-is-skipped.md).
By reading, an upgrade from 96875c7 stops a stream whose last chunk has a value that is now refused, such as `1e999`.
