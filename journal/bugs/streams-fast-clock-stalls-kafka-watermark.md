# In Kafka, one node whose clock is over an hour fast stops a stream's windows during a silence, and refuses batches

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a reviewer of other fixes; which one is not recorded
- **Tests:** `tests/faults/test_stream_clocks.py::test_a_node_whose_clock_is_over_an_hour_fast_can_still_write_to_kafka`, which shows the refusals and not the watermark

**How it showed.** One node of three was 70 minutes ahead of the broker, and was the sequencer of three partitions of eight. It answered all 30 of its batches with 503,
and the other nodes accepted them. Once the records stopped, the watermark stood still, and the last windows were published only after that node had been stopped.
All 90 records were then in the table and the windows, once and on time. A lone node worked at 50 minutes ahead, and at 70 it failed in the same way, with `InvalidTimestamp`.
[The guide](../../docs/streams.md) says that one wrong clock changes nothing.

**Cause.** A message has the node's own date as its Kafka timestamp, and the broker refuses one that is over an hour ahead. A probe for silence is a message too.

**Fix.** Our topics are created with `message.timestamp.type=LogAppendTime`, so the broker dates each message and refuses none. We never
read those dates: a batch carries its own time of arrival.

**Cost.** A topic that an older build created keeps its setting, and so the bug, until an operator changes it. The changelog says how.

**Attacked.** By running. One node of three was 70 minutes fast, and then 70 minutes slow. It created the stream, took the query and a third
of the batches, and sequenced three partitions of eight. Each time all 90 batches got 200 at the first try, all were on time and in the windows,
and the watermark passed the last record within 8 s of it, at a lateness of 5 s. By reading, a broker's date is used only on an existing topic.
