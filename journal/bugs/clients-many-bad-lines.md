# A long run of short bad lines stops a send, and stops it again at every resume

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](clients-stream-send-stopped.md)
- **Tests:** `tests/streams/test_senders.py::test_a_long_run_of_bad_lines_does_not_stop_a_send`

**How it showed.** `stream send` of three million lines of `{}` ended with "send fewer lines at a time", which its user
cannot do.

**Cause.** A node takes at most 100,000 rejected lines in a batch, and the senders bounded only a batch's bytes.

**Fix.** Both senders end a batch at 100,000 lines.

**Attacked.** By running: up to 300,000 lines that are blank, not UTF-8, ended by CR or CRLF, of several objects, or of
bad values, also for a stream of 900 columns and one with a long name for its time. Every send ended, with the right
counts.

**Cost.** None.
