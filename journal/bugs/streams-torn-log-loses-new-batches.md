# After a stream's own log has lost its end, new batches get 200 and are lost

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/external/test_torn_logs.py::test_a_batch_that_gets_200_from_a_log_that_has_gone_back_is_not_lost`, `tests/external/test_torn_logs.py::test_a_batch_that_gets_200_from_a_broker_that_has_lost_its_end_is_not_lost`, `tests/external/test_torn_logs.py::test_running_nodes_lose_no_batch_when_their_broker_comes_back_without_its_end`, `tests/faults/test_regrown_log.py`, `tests/external/test_regrown_topics.py`

**How it showed.** One byte was cut from a broker's segment, whose batches were all in the table. The next batch got 200 and reached no
table, and the stream ran on.

**Cause.** Any offset below the head was taken for decided, without a look for the batch in that decision. A rewrite was sought only in
existing topics, and only at a start. The salvage skipped all below the table's offset.

**Fix.** A verdict now names the batch, and not just its offset. A batch with no key waits for one too, if its offset is below the head.
The head holds a fingerprint of the last message, which every new reader must find again, or the partition halts. A resumption appends
the batches that took passed offsets once more. The salvage goes by keys, since a resend at a decided offset would have counted twice.
See [the decision](../610-a-log-that-goes-back.md), which also says what is left.

**Cost.** One hash of each message, and one more fetch whenever a reader is opened; neither was timed. A log that has lost only a probe now halts its stream.
Heads and decisions have new fields, in format 6.
