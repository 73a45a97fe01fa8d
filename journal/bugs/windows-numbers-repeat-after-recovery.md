# After etcd is lost, a reader that resumes a query by name skips windows, if the new query has already published as many as it had read

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of the operator's tools
- **Tests:** `tests/faults/test_stream_recovery.py::test_a_reader_that_resumes_by_name_skips_no_window_of_a_recovered_stream`

**How it showed.** A reader had had five windows of `busy`. After a recovery by the guide, `watch busy --after 5` got 200, and began
at the new job's sixth window.

**Cause.** A name's count of windows is kept only in etcd, so it begins again. A `seq` does not say which cluster it is from.

**Tried.** A reader that resumes by name beyond the last window now gets 409. That catches every reader that comes back before the
new job has overtaken it, and the test's first case shows it. For the rest the numbers must never repeat. Keeping the count in the
stream's folder would add a write to every window. Starting a recovered stream's numbers from the time of day would break
readers that count from 1. Neither was built. After a recovery, start readers afresh, as the guide now says.

**Cost.** One more read of the job state when a reader resumes by name.
