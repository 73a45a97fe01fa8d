# After etcd is lost, a reader that resumes a query by name skips windows, if the new query has already published as many as it had read

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of the operator's tools
- **Tests:** `tests/faults/test_stream_recovery.py::test_a_reader_that_resumes_by_name_skips_no_window_of_a_recovered_stream`, `tests/faults/test_stream_recovery.py::test_window_numbers_skip_at_each_recovery_and_at_no_other_time`

**How it showed.** A reader had had five windows of `busy`. After a recovery by the guide, `watch busy --after 5` got 200, and began
at the new job's sixth window.

**Cause.** A name's count of windows is kept only in etcd, so it begins again. A `seq` does not say which cluster it is from.

**Tried.** A reader that resumes by name beyond the last window now gets 409. That catches every reader that comes back before the
new job has overtaken it, and the test's first case shows it. For the rest the numbers must never repeat. Keeping the count in the
stream's folder would add a write to every window. Starting a recovered stream's numbers from the time of day would break
readers that count from 1. Neither was built. After a recovery, start readers afresh, as the guide now says.

**Cost.** One more read of the job state when a reader resumes by name.

**Attacked.** A tester resumed by name, after the latest window read, about 12,000 times, while nodes were killed and paused or the query was replaced.
None got the new 409.
A reader that gives [a job's id in capitals](clients-id-in-capitals-gets-409.md) does get it.

**Fix.** A named query reserves its numbers a thousand at a time, in the stream's folder, before it saves a window. `stream recover` makes each
name go on from its reservation, and a reader that resumes from below that gets 409. It costs one write and one listing for each thousand
windows, and for each takeover. [The options](../107-what-a-stream-must-remember.md).
