# An existing topic that loses only an aborted transaction and grows again has records skipped in silence

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](streams-truncated-topic-regrows.md)
- **Tests:** `tests/external/test_truncated_topic.py::test_a_topic_that_loses_an_aborted_transaction_is_read_whole_or_stops_its_stream`

**How it showed.** A stream read 100 messages, and passed over an aborted transaction of 100 more. The broker lost that transaction, and took 300
messages. The table had 299 rows of 400, and nothing said so. The build before the fix does the same.

**Cause.** Only the last chunk with records is replayed. The offsets after it, which held aborted messages and markers, are not checked to be still empty.

**Fix.** The replay goes on to the partition's position, and must find no more records.

**Cost.** A sequencer that starts also reads the aborted messages after its last record.

**Attacked.** A tester restarted a node after a committed transaction, an aborted one of 90,000 messages, an open one, empty messages and 35 small aborts.
The stream never stopped wrongly, and its counts were right. A partition that has had no record [was still not checked](streams-lost-aborted-start-is-skipped.md).
