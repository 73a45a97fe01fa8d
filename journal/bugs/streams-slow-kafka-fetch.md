# A Kafka fetch that takes over 2 s is abandoned and repeated for ever

- **Status:** fixed
- **Class:** 3
- **Reported as:** streams 11
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/external/test_log_outages.py::test_a_large_batch_is_read_from_kafka_over_a_slow_link`

**How it showed.** A batch of 12 MB on a link of 30 Mbit/s was acknowledged, and never reached the table.

**Cause.** A reader that gets nothing for 2 s is replaced, in case it is asking a former leader. A replay had the same
rule, the client gave up on a fetch after 6 s, and a standby fenced the sequencer after 4 s.

**Fix.** Each replacement that brings nothing doubles the reader's time, up to 128 s, for sequencers and replays alike.
A fetch may take five minutes. A standby doubles its wait each time that it stands in without the partition advancing.

**Cost.** Such a batch is fetched in part several times. A node that draws a deposed broker several times running leaves
it later.

**Attacked.** By running two nodes behind one link of 10 Mbit/s, with a continuous query. The batch of 12 MB was in the table after 75 s, and in its window after 80 s.
A link that is slow in the other direction [still keeps such a batch out](streams-slow-kafka-append.md).
