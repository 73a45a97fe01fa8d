# A sink can commit a window to Kafka twice, if its node dies just after a commit and Kafka later forgets the offset

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** `tests/external/test_topic_sinks.py::test_no_window_is_committed_twice_though_kafka_forgets_the_offset`

**How it showed.** [The guarantees](../../docs/guarantees.md) list it as an assumption.

**Cause.** Only the committed offset says that the window was sent.

**Fix.** A transaction's last message has its number in a header. If the group has no offset, the sink searches the topic for that, from an offset that its cursor keeps.

**Cost.** One more request to the broker for each commit. A sink that opens after a week of silence reads what others have written to its partition since.
If the message has expired too, nothing shows the commit, and it is made again.
