# `stream create --from TIME` skips committed messages while a transaction is open

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/external/test_topic_starts.py::test_from_a_time_skips_no_committed_message`

**How it showed.** With 100 messages in an open transaction and 100 committed ones after them, the stream had none of the 200, and no
warning.

**Cause.** The offset was asked for under `read_committed`, which says "none" beyond the last stable offset. That was taken for the topic's
end, which was read uncommitted.

**Fix.** The offset is asked for at `read_uncommitted`, as the ends are. Each caller now names its isolation level. Records are still read at `read_committed`.

**Cost.** None. A stream that was created with the wrong start keeps it.
