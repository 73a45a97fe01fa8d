# A stream that is created at a node with a fast clock goes on trusting its topic's producers

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of the core, by reading
- **Tests:** `tests/external/test_topic_clocks.py::test_a_stream_that_is_created_at_a_fast_node_trusts_no_producer_from_then_on`

**How it showed.** One node of three was two hours fast, and took the `create`. In a later backlog, a producer that was 8 s fast made a good record late.

**Cause.** Producers' timestamps are trusted until the stream's creation, which was dated by that node's own clock.

**Fix.** A stream on an existing topic is dated by the cluster's clock.

**Cost.** A node that cannot check its clock answers such a `create` with 503. Streams that exist keep their dates.

**Attacked.** A tester read the change and reran its test. Nothing was found.
