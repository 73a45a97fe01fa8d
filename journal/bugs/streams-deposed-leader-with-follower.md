# On an existing topic, a deposed Kafka leader is believed if a follower is cut off with it

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/external/test_log_outages.py::test_a_deposed_kafka_leader_is_not_believed_because_a_follower_is_cut_off_with_it`

**How it showed.** A node, a leader and one follower were cut off from the controller and the third replica, which was elected and
acknowledged a record. The watermark passed that record unread.

**Cause.** [Most of the in-sync replicas](streams-deposed-kafka-leader.md) were taken to vouch for a leader. But they do not elect it:
the controller does, and needs only one of them.

**Fix.** All the in-sync replicas must name the same leader.

**Cost.** A probe makes a few more requests for metadata. Windows wait while the nodes cannot reach one in-sync replica: after a
follower's death, that is until Kafka drops it from the list. An unclean election can still deceive us, and `create` warns of those.
