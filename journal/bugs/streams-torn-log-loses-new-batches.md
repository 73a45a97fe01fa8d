# After a stream's own log has lost its end, new batches get 200 and are lost

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/external/test_torn_logs.py::test_a_batch_that_gets_200_from_a_log_that_has_gone_back_is_not_lost`, `tests/external/test_torn_logs.py::test_a_batch_that_gets_200_from_a_broker_that_has_lost_its_end_is_not_lost`, `tests/external/test_torn_logs.py::test_running_nodes_lose_no_batch_when_their_broker_comes_back_without_its_end`

**How it showed.** One byte was cut from a broker's segment, whose batches were all in the table. The next batch got 200 and reached no
table, and the stream ran on.

**Cause.** Any offset below the head was taken for decided, without a look for the batch in that decision. A rewrite was sought only in
existing topics, and only at a start. The salvage skipped all below the table's offset. (By reading.)

**Tried.** Nothing yet.
