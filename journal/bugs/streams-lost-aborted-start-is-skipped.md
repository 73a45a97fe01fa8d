# A topic that loses the aborted transaction which was all that it held, and grows again, has records skipped in silence

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](streams-lost-aborted-tail-is-skipped.md)
- **Tests:** `tests/external/test_truncated_topic.py::test_a_topic_that_loses_its_only_transaction_is_read_whole_or_stops_its_stream`, `tests/external/test_truncated_topic.py::test_a_topic_whose_records_have_expired_is_still_checked_for_a_lost_transaction`

**How it showed.** A new stream passed over an aborted transaction of 100 messages. The broker lost that transaction, and took 300 messages. The table
had 199 rows, and nothing said so. Without the loss it has 300.

**Cause.** The replay starts at the last chunk with records, and is left out if there is none. By reading, it is also left out if that chunk has
expired from the topic, and the fix did not cause either gap.

**Fix.** In both cases the sequencer replays the empty decisions at the end instead, as far as the topic still holds their offsets, and must find
no message there.

**Cost.** A sequencer that starts reads those aborted messages again.

**Attacked.** A tester reran its tests, and killed one or both of two nodes 28 times under four topics with transactions, of which none, some, most or all were
aborted. Old offsets were deleted in between. No stream stopped, and every table had exactly the committed records. A very large aborted start was not tried.
