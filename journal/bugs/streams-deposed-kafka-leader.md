# On an existing topic, a deposed Kafka leader makes records late, or stops the stream for good

- **Status:** fixed
- **Class:** 2
- **Reported as:** streams 7
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/external/test_log_outages.py::test_a_deposed_kafka_leader_harms_no_stream_on_an_existing_topic`

**How it showed.** A node that reached only the old leader called 21 of 56 timely records late. After a restart there,
it halted with "the log was cut short".

**Cause.** One broker's word was taken for the end of the partition. In our own topics an append proves it, but we may
not write to a user's.

**Fix.** The end is asked for only once most of the partition's in-sync replicas have named the same leader
(`storage/src/streams/log/kafka_leader.rs`). A deposed leader cannot shrink that list, so it cannot vouch for itself.
The same check now comes before a halt for a log that was cut short.

The first version still halted when the network healed in mid-check: it took an end that equalled the next offset for a
loss, which is right only where the check itself appends.

**Cost.** Each probe of an existing topic makes a few more requests for metadata. Its windows wait while a node cannot
reach most of a partition's in-sync replicas.

**Attacked.** By running, with a follower cut off together with the leader. [That broke it](streams-deposed-leader-with-follower.md), and all the in-sync replicas must now agree.
