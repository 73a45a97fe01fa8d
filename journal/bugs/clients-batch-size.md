# `stream send` fails on valid input with long lines

- **Status:** fixed
- **Class:** 5
- **Reported as:** clients 15, streams (by hand)
- **Found by:** the authors of the `clients` and `streams` reports on `96875c7`
- **Tests:** `tests/streams/test_senders.py::test_stream_send_keeps_its_batches_within_the_limit`, `tests/streams/test_senders.py::test_stream_send_halves_a_batch_that_is_too_large_and_names_a_line_that_is`, `tests/streams/test_senders.py::test_python_halves_a_batch_that_is_too_large_and_resumes_within_it`, `tests/streams/test_senders.py::test_stream_send_names_a_line_that_no_node_takes`

**How it showed.** 100 lines of 600 kB ended with "over the 16.0 MiB".

**Cause.** A batch was 32 reads, whatever their size.

**Fix.** A batch is at most 2 MiB, or one line. Both senders halve a batch that gets 413, and name a single record that
does. That is safe because every node refuses the same batches.

**Cost.** None.

**Attacked.** A retry that met a proxy's 413 after its first try was stored [broke the
halving](clients-halved-for-a-proxy.md).
