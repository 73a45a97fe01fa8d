# Misdated records in a backlog with brokers' timestamps make good records late

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](streams-slow-broker-makes-records-future.md)
- **Tests:** `tests/external/test_topic_clocks.py::test_misdated_records_in_a_backlog_with_brokers_timestamps_make_no_other_late`, `tests/external/test_topic_clocks.py::test_a_broker_with_a_slow_clock_does_not_hold_the_watermark_of_a_busy_stream`

**How it showed.** A topic with `LogAppendTime` got records in order, each a minute after its time. In their midst were two chunks of records
that were dated well over `--ahead` after their arrival. Read as a backlog, all 20 good records that followed were late. The build from before
that fix made the misdated ones `future`, and none late.

**Cause.** A record whose time has passed when it is read is now on time, whatever the broker's timestamp. So it moves the watermark, as far as
that timestamp, which is ahead of any records that lag their arrival by more than `--lateness`.

**Fix.** A record that is dated over `--ahead` after its broker's timestamp counts in its window, but does not move the watermark. With a slow
broker every record is such a one, and nothing in a backlog tells the two apart. The sequencer's heartbeat does: what is read after a heartbeat
arrived after it, by the cluster's clock. So a record is also believed if it is dated at most `--ahead` and 3 s after the last heartbeat.
A doubted record makes a heartbeat due: without that, the first build of this fix held the watermark of a busy stream with a slow broker for
ever. Timings and replays are as they were.

**Cost.** If a broker is slow by more than `--ahead`, the windows of a backlog stay open until all of it has been read, and three newer
records have come or the stream is idle.

**Attacked.** A tester reran its tests, restarted a node after a backlog of only misdated records, and killed nodes 28 times under short transactions, with a right
and with a slow broker. No record was late, and the watermarks of the busy topics kept moving. The fix caused a bug: with a slow broker,
[long transactions hold the watermark for ever](streams-long-transactions-hold-watermark.md).
