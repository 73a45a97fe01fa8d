# A healthy stream stops for good if its topic was compacted and no longer is

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](streams-truncated-topic-regrows.md)
- **Tests:** `tests/external/test_truncated_topic.py::test_a_topic_that_is_no_longer_compacted_does_not_stop_its_stream`, `tests/external/test_truncated_topic.py::test_a_topic_that_grows_again_with_fewer_records_is_not_taken_for_compacted`

**How it showed.** A stream read 100 messages. While its node was down, the broker compacted them, and `cleanup.policy` was then set to `delete`.
The stream stopped, though it had missed nothing. The build before the fix goes on, and so does this one if the policy stays `compact`.

**Cause.** A difference in the last chunk is excused only by the topic's settings as they are now.

**Fix.** A range that differs is compared with the chunk's rows in the stream's table. The stream goes on if the range holds at least one of
those rows, in order, and no other record. Counts alone would not do: a topic with transactions that was cut short and grew again can have fewer
records too. [A chunk of which nothing is left](streams-wholly-compacted-chunk-stops.md) still stops the stream.

**Cost.** A sequencer that finds a smaller range reads one chunk from the table.

**Attacked.** A tester reran its tests, and by reading found no likely way to pass off new records as a remnant. The fix caused a bug: on a topic that is still
compacted, [the stream now waits for a missing file of its table](streams-compacted-topic-waits-for-table.md).
