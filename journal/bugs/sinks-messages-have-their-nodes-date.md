# One node's wrong clock makes Kafka delete a sink's windows, or refuse them

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/external/test_sink_placement.py::test_a_topic_gets_its_windows_though_the_sinks_node_has_a_wrong_clock`

**How it showed.** The sink's node, one of three, was eight days slow. A window counted as delivered, and Kafka's default retention of a
week deleted it at its next check, which the test runs each second. With that node two hours fast, every commit failed with "Invalid
timestamp", and the sink stayed there.

**Cause.** `commit` in `storage/src/streams/log/kafka_writer.rs` gives a message no timestamp, so it gets the node's own date, and not the
cluster's. Only streams' own topics were given the broker's timestamps.

**Fix.** Messages have the cluster's time.

**Cost.** A node that cannot check its clock sends nothing to a topic, and passes the sink on.
