# Misdated records in a backlog with brokers' timestamps make good records late

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](streams-slow-broker-makes-records-future.md)
- **Tests:** `tests/external/test_topic_clocks.py::test_misdated_records_in_a_backlog_with_brokers_timestamps_make_no_other_late`

**How it showed.** A topic with `LogAppendTime` got records in order, each a minute after its time. In their midst were two chunks of records
that were dated well over `--ahead` after their arrival. Read as a backlog, all 20 good records that followed were late. The build from before
that fix made the misdated ones `future`, and none late.

**Cause.** A record whose time has passed when it is read is now on time, whatever the broker's timestamp. So it moves the watermark, as far as
that timestamp, which is ahead of any records that lag their arrival by more than `--lateness`.

**Tried.** Weighed, and not built: such records could count in their windows without moving the watermark. But with a slow broker every record is
one of them, and no window would close. Nothing in a backlog tells the two apart. The fix stays, since the old bug took every record of a slow
broker out of its windows, and topics with producers' timestamps already behave like this.
