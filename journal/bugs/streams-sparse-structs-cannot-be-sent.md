# `stream send` can never store long lists of sparse structs

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_odd_batches.py::test_stream_send_stores_lists_of_sparse_structs`

**How it showed.** The send failed with "too large to log", and so did its `--resume`.

**Cause.** That refusal is a 400, and senders halve a batch only at 413.

**Fix.** `Stream::parse` has one outcome for every limit of size, and it becomes a 413, at which the senders halve.

**Cost.** A client that looked for the 400 now sees 413.
