# `stream send` can never store long lists of sparse structs

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_odd_batches.py::test_stream_send_stores_lists_of_sparse_structs`

**How it showed.** The send failed with "too large to log", and so did its `--resume`.

**Cause.** That refusal is a 400, and senders halve a batch only at 413. (By reading.)

**Tried.** Nothing yet.
