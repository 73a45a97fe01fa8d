# A stream that is created while only one broker is up has one replica for good

- **Status:** fixed
- **Class:** 1
- **Reported as:** streams (by reading)
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/external/test_log_outages.py::test_a_stream_that_is_created_while_one_broker_is_up_has_a_replica_on_every_broker`

**How it showed.** With two of three brokers down and the controller up, a new stream's topic had one replica. It
warned that Kafka has one broker, and losing that broker's disk would have lost acknowledged records.

**Cause.** One broker in Kafka's metadata was taken for a trial setup, but the metadata lists only those that are up.

**Fix.** Three replicas are always asked for first, and Kafka places them on brokers that are down too. One replica is
used only if Kafka refuses, lists one broker, and `--kafka` names only one.

**Cost.** Such a stream's batches get 503 until a second broker is back. A lone broker must be named once in `--kafka`.
With ZooKeeper, which forgets brokers that are down, only naming several in `--kafka` protects a stream.

**Attacked.** By running, with two brokers shut down cleanly rather than killed, and only the survivor named. The topic had three replicas,
a batch got 503, and its resend counted once when a second broker was back. ZooKeeper was not tried.
