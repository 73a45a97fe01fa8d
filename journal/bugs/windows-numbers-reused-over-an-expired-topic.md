# After a restore of both stores, a stream whose existing topic has expired meanwhile uses windows' numbers again

- **Status:** open
- **Class:** 2
- **Reported as:** what is left of `streams-restore-is-not-always-refused`
- **Found by:** the developer of that fix
- **Tests:** `tests/faults/test_restored_streams.py::test_a_topic_that_has_expired_since_the_backup_stops_its_stream_and_no_number_is_used_twice`

**How it showed.** The stream halted, as it should. Once it was resumed, a named query began at `seq` 1, which readers had had for another window.

**Cause.** Nothing in the stores or the topic tells such a restore from a long outage.

**Tried.** Skipping the numbers whenever a topic has expired while the cluster was down. That passed this test, and failed
`test_a_stream_that_has_stopped_says_so_and_can_be_resumed`: after a plain outage, numbers must go on with no gap. A heartbeat's count on each node's own disk would
tell the two apart, unless those disks are new. That has not been tried.
