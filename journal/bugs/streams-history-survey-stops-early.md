# A topic's history that changes from brokers' to producers' timestamps can have good records marked late

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/external/test_mixed_timestamps.py::test_a_history_is_surveyed_past_a_brokers_timestamp`

**How it showed.** After one message with the broker's timestamp, a fast producer made 150,000 records late.

**Cause.** The survey of a history stops at a broker's timestamp. (By reading.)

**Tried.** Nothing yet.
