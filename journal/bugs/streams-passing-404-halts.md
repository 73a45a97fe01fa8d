# A store that says 404 for ten seconds halts a stream and ends its queries

- **Status:** fixed
- **Class:** 3
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/external/test_store_replies.py::test_a_stream_and_its_query_outlive_a_store_that_says_404_for_a_while`

**How it showed.** S3 answered `NoSuchBucket` while a sequencer was taken over. The stream stayed halted afterwards.

**Cause.** Any 404 is taken for a missing object. The cluster's id is checked only in a folder.

**Fix.** In any kind of store, an absence is believed only if the store then shows the cluster's id, and a second read finds nothing either. See [the decision](../680-one-durable-write.md).

**Cost.** Two more requests for each object that is absent, and one for each empty listing.
