# A batch that takes over 5 s to reach its Kafka broker gets 503 at every try

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](streams-slow-kafka-fetch.md)
- **Tests:** `tests/external/test_log_outages.py::test_a_large_batch_is_written_to_kafka_over_a_slow_link`

**How it showed.** A batch of 12 MB, on a link of 10 Mbit/s to the broker, got 503 five times running, each after about 6 s.
Nothing that was acknowledged is lost.

**Cause.** An append has 5 s whatever its size, and then the client is replaced, in case it is asking a former leader.

**Tried.** No fix yet. The time could grow with the batch, or with each failure, as [a fetch's does](streams-slow-kafka-fetch.md). But the same limit
ends the wait for a dead broker, and all of a node's partitions share one producer, so that needs the fault tests to be run again. Smaller batches get through.

**Attacked.** Its expected failure was run, and is the 503 described. It is certain: the random bytes need at least 14 s
on that link, and an append is abandoned after 10 s at most.
