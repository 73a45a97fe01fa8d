# A stream on a compacted topic reads nothing while a file of its table is missing

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](streams-once-compacted-topic-stops.md)
- **Tests:** `tests/external/test_truncated_topic.py::test_a_stream_on_a_compacted_topic_goes_on_while_a_file_of_its_table_is_missing`

**How it showed.** While a node was down, the broker compacted the stream's last chunk, and the table's file of that chunk went missing. The policy
stayed `compact`. The stream read no further record. The build before the fix goes on.

**Cause.** The range is compared with the table before the topic's policy is looked at. A file that cannot be read is a transient failure there, so
the sequencer starts again and again.

**Fix.** The table is read only if the topic is no longer compacted.

**Cost.** None.

**Attacked.** A tester ran the test against a broker and read the change. Nothing was found, and no other case was tried.
