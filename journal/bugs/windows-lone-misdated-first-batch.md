# A backfill is late if its very first batch is mostly dated now, and a pause follows it

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/streams/test_watermarks.py::test_a_misdated_first_batch_that_a_pause_follows_makes_no_backfill_late`

**How it showed.** It is what two fixes leave: [for one partition](windows-misdated-first-batch-of-one-partition.md), and
[for several](windows-misdated-first-record.md). One record dated now is sent to a new stream, the sender pauses, and then
sends old records in order. All of those are late. The pause must be 5 s with one partition, and about 1 s with several.

**Cause.** During the pause the stream is in no way different from a live one that has had one batch. That one must get
its watermark, and a watermark never goes back, since windows and timings rest on it. Whatever the wait, a longer pause
defeats it, and after `--idle` the clock makes old records late by design.

**Tried.** Both fixes wait for more batches. Waiting for all of `--idle` would leave a stream of one batch, such as a
loaded file, with no window for that long. With several partitions, a wait of 5 s would call on time the records that a
live stream sends too late in its first seconds: no sequencer sees enough batches to tell the two apart.

**Cost.** None. The records are in the table, marked `late`, and windows report them in `late_records`.
