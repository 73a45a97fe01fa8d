# A backfill is late if its very first batch is mostly dated now, and is alone in the stream

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/streams/test_watermarks.py::test_a_misdated_first_batch_that_is_alone_makes_no_backfill_late`

**How it showed.** A second reader sent one record dated now to a new stream of one partition, and then old records in
order. All of those were late. With several partitions it takes a pause of a second after the first batch.

**Cause.** A stream's first batch has nothing to be compared with, so its median is believed.

**Tried.** [It is now held to the other partitions' first records](windows-misdated-first-record.md). What remains looks
just like a live stream whose second batch is late, which `test_awkward_records_are_stored_counted_and_queryable`
requires to be called late. The plan is to start no watermark until three batches have come or `--idle` has passed. That
test would then have to send more before its late record, and a stream of one batch would wait out `--idle`.

**Cost.** None yet.
