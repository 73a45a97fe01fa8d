# `stream send` drops what it has read when it is stopped, and cannot be resumed exactly

- **Status:** fixed
- **Class:** 1
- **Reported as:** clients 4
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/streams/test_senders.py::test_stream_send_stores_or_reports_the_lines_that_it_has_read_when_it_is_stopped`, `tests/streams/test_senders.py::test_stream_send_resumes_exactly_after_a_batch_whose_reply_never_came`

**How it showed.** At SIGTERM it had taken 11 lines from its pipe, stored one, and printed nothing. After a failure, the
batch in flight might be stored too, under a key that nobody knew.

**Cause.** It did not listen for signals, and kept no position.

**Fix.** At a first signal it stops reading and sends the rest. However else it ends, short of SIGKILL, it prints a
position for `--resume`: the stored lines, and the size and key of the batch in flight. Unconfirmed lines that came from
a pipe are saved to a file.

**Cost.** A new option.

**Attacked.** A send of 400,000 lines with CRLF and no last line break, from a file and from a pipe, was stopped by one
or two signals at random moments and resumed until it ended. Each line was stored once. Empty input, blank lines and
invalid UTF-8 held too. [A long run of bad lines](clients-many-bad-lines.md) did not.
