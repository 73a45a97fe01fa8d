# No window closes if a broker's clock is slow and long transactions follow each other

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](streams-misdated-backlog-moves-watermark.md)
- **Tests:** `tests/external/test_topic_clocks.py::test_a_broker_with_a_slow_clock_does_not_hold_the_watermark_under_long_transactions`

**How it showed.** A topic with `LogAppendTime` was on a broker whose clock was 5 minutes slow. Transactions of 10 s followed each other, and `--ahead`
was 1 s. Every record was on time, but the watermark never moved. It does with the build before the fix, and with a right clock.

**Cause.** A probe takes effect only when the transaction that was open has been read. So each transaction is judged by a heartbeat from the start of the
one before. If they last over `--ahead` and 3 s, all its records are doubted. The stream hears records, so it never goes idle either.

**Fix.** A message that lies past the end which a pending probe confirmed came after that probe, and is now judged by its time.

**Cost.** None.

**Attacked.** A tester ran the tests of topics' clocks against a broker, those of misdated backlogs among them, and read the change. Nothing was
found, and no other case was tried.
