# An error that quotes a long value hangs its job and floods the log

- **Status:** fixed
- **Class:** 3
- **Reported as:** security 5
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_large_values.py::test_a_job_whose_error_quotes_a_long_value_fails`

**How it showed.** A failed cast of a 2 MB value left its job running for ever on etcd, where even a cancel failed. With
17 MB, the report was dropped and logged without end.

**Cause.** The message held the whole value, and was too large to store or to send.

**Fix.** `Failure::abridged` keeps the first and last 4 KiB. It is applied where a failure leaves a task, in a worker's
report, and before an ending is stored.

**Cost.** None.

**Attacked.** By running. A window's failed cast of 3 MB and a command's 20 MB line of standard error gave messages of at most 8 KiB.
A job with 300,000 counters ended on etcd.
