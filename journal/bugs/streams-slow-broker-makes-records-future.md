# One broker with a slow clock makes good records of an existing topic `future`

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of the core
- **Tests:** `tests/external/test_topic_clocks.py::test_a_broker_with_a_slow_clock_makes_no_record_future`

**How it showed.** The topic had `LogAppendTime`, and its broker was five minutes slow. All 20 records, each dated rightly, were `future`, and so in no window.

**Cause.** The broker's timestamp was also the latest time at which a message could have arrived, by which `future` is judged.

**Fix.** On any existing topic, `future` is judged by the time of reading, which is the cluster's. The broker's timestamp still limits the watermark.
A replay tries the old rule too, so that stored decisions yield the rows that they did. That was checked by hand, with an earlier build's decision; no test in the suite does it.

**Cost.** In a backlog, a record that is dated over `--ahead` after its arrival, but not after its reading, now counts in its window, as it does with
producers' timestamps.

**Attacked.** A tester reran its test, and read one backlog with this build and the one before. The replay of an earlier build's decisions
was only read. The fix caused a bug: [misdated records could make good ones late](streams-misdated-backlog-moves-watermark.md).
