# A named query that is submitted again on a stream that was made again is given the old stream's job

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester of the core
- **Tests:** `tests/streams/test_window_names.py::test_a_named_query_runs_again_on_a_stream_that_was_made_again`

**How it showed.** After `stream drop` and `stream create`, the same query under the same name got 200 and the old job, which then
failed. No query ran on the new stream.

**Cause.** The name's holder was taken for the same query by its text and user alone. It notices a drop only at its next refresh.

**Fix.** If the holder reads another stream, the submit gets 503 until the holder has ended.

**Cost.** That submit waits for up to the old job's `every`, unless the old job is cancelled, as the error advises.
