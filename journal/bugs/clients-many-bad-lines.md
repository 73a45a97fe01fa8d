# A long run of short bad lines stops a send, and stops it again at every resume

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/streams/test_senders.py::test_a_long_run_of_bad_lines_does_not_stop_a_send`

**How it showed.** `stream send` of three million lines of `{}` ended with "send fewer lines at a time", which its user
cannot do.

**Cause.** A node takes at most 100,000 rejected lines in a batch, and the senders bounded only a batch's bytes.

**Fix.** Both senders end a batch at 100,000 lines.

**Cost.** None.
