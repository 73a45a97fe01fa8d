# On an existing topic, a deposed Kafka leader is believed if a follower is cut off with it

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](streams-deposed-kafka-leader.md)
- **Tests:** `tests/external/test_log_outages.py::test_a_deposed_kafka_leader_is_not_believed_because_a_follower_is_cut_off_with_it`

**How it showed.** A node, a leader and one follower were cut off from the controller and the third replica, which was elected and
acknowledged a record. The watermark passed that record unread.

**Cause.** [Most of the in-sync replicas](streams-deposed-kafka-leader.md) were taken to vouch for a leader. But they do not elect it:
the controller does, and needs only one of them.

**Fix.** All the in-sync replicas must name the same leader.

**Cost.** A probe makes a few more requests for metadata. Windows wait while the nodes cannot reach one in-sync replica: after a
follower's death, that is until Kafka drops it from the list. An unclean election can still deceive us, and `create` warns of those.

**Attacked.** By running, beside the build before it, with six brokers and topics of three and six replicas. The median
lag of an idle watermark was 1.8 s or less in both. With a broker paused or killed, or two killed at once, the worst lag
was at most 1.2 s more than before, and each recovered. Of 18 new streams, each had a fresh watermark within 3.5 s. But
in one run, on brokers that had just started on a busy machine, the watermarks of two streams stood for over 10 s, and
the older build's did not. The likely cause is a replica that took over the 0.5 s that it is given to answer, which most
could outvote before. That makes windows late, and never wrong.
