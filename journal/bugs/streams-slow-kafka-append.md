# A batch that takes over 5 s to reach its Kafka broker gets 503 at every try

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](streams-slow-kafka-fetch.md)
- **Tests:** `tests/external/test_log_outages.py::test_a_large_batch_is_written_to_kafka_over_a_slow_link`

**How it showed.** A batch of 12 MB, on a link of 10 Mbit/s to the broker, got 503 five times running, each after about 6 s.
Nothing that was acknowledged is lost.

**Cause.** An append has 5 s whatever its size, and then the client is replaced, in case it is asking a former leader.

**Fix.** A message of over 256 KiB goes through a second producer, and gets time by its size, for as long as its partition takes an empty message each second. So a dead broker is noticed a second later than before.

**Cost.** A second connection to each broker. A link of under 64 KiB/s is still too slow.
