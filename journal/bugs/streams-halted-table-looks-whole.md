# A halted stream's table answers as if it were whole

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a review from outside
- **Tests:** `tests/streams/test_streams.py::test_a_log_that_has_lost_what_was_not_read_stops_the_stream`, `tests/external/test_topic_history.py::test_a_topic_of_old_records_keeps_unknown_keys_waits_out_a_pause_and_tells_of_its_halt`

**How it showed.** After a partition was added to its topic, `count(*)` gave a plain `final` of 404 while 1,000 more records waited.

**Cause.** Only the status, senders and continuous queries looked at the halt.

**Fix.** Each answer from either table carries a warning with the cause. Failing the query was rejected: the table may be the only
copy of its records, and the way to get them out is to query it. An existing topic is now also checked at each heartbeat, so a stream with
nothing to decide still notices a new partition.
