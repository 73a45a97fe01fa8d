# A topic's history that changes from brokers' to producers' timestamps can have good records marked late

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/external/test_mixed_timestamps.py::test_a_history_is_surveyed_past_a_brokers_timestamp`

**How it showed.** After one message with the broker's timestamp, a fast producer made 150,000 records late.

**Cause.** The survey of a history stops at a broker's timestamp.

**Fix.** The survey reads the whole history. No sample of it would do, since the setting may have changed and changed back anywhere.

**Cost.** A history with `LogAppendTime` is read twice too.
