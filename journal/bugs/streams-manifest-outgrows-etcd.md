# After a long outage a stream's table never takes another record

- **Status:** fixed
- **Class:** 1
- **Reported as:** streams 9
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_stream_stores.py::test_a_streams_table_carries_on_after_a_long_outage`

**How it showed.** Batches were acknowledged and never tabled, and the log said `request is too large`.

**Cause.** Each restart of a table writer added four names to its manifest, and only one that lived for ten seconds
removed any.

**Fix.** A claim adds no names once the list has 128.

**Cost.** A file that a crashed writer never committed may then be left behind, until the stream is dropped.

**Attacked.** By reading, merges add to the same list, and [only a deletion takes from it](streams-undeleted-files-outgrow-manifest.md). The list of parts
also grows while the store takes writes but fails every read, so that nothing is merged. That would have to last for over a day, and was not run.
