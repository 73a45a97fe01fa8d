# A sink sends nothing for as long as its node alone cannot reach Kafka

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/external/test_sink_placement.py::test_a_topic_gets_its_windows_though_one_node_cannot_reach_kafka`

**How it showed.** One node of three was cut off from the broker. Ingest and windows went on, but the sink stayed on that node, so no alert
reached the topic. Its status told the operator to check the brokers, which were well.

**Cause.** `node_of` in `node/src/sinks/mod.rs` places a sink by membership alone. Unlike a sequencer, it has no standby. By reading, a
webhook's sink is the same.

**Fix.** A node that has failed for 4 s names the next of three in the sink's cursor, and that one takes over. This holds for webhooks too.
A standby that simply joined in would lose its writes of the cursor to the first node's errors.

**Cost.** Two more nodes read each sink's cursor every 2 s.
