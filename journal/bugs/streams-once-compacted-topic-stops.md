# A healthy stream stops for good if its topic was compacted and no longer is

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](streams-truncated-topic-regrows.md)
- **Tests:** `tests/external/test_truncated_topic.py::test_a_topic_that_is_no_longer_compacted_does_not_stop_its_stream`

**How it showed.** A stream read 100 messages. While its node was down, the broker compacted them, and `cleanup.policy` was then set to `delete`.
The stream stopped, though it had missed nothing. The build before the fix goes on, and so does this one if the policy stays `compact`.

**Cause.** A difference in the last chunk is excused only by the topic's settings as they are now.

**Tried.** Weighed, and not built: not to stop if the replay has fewer records than the decision. A topic with transactions that was cut short
and grew again can have fewer too, and would be skipped in silence. That is worse than a stop that says why, so the check stays.
