# A misdated record among a stream's first batches makes the rest of a backfill late

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](windows-misdated-record-moves-watermark.md)
- **Tests:** `tests/streams/test_watermarks.py::test_a_misdated_first_record_makes_no_backfill_late`, `crates/protocol/src/sequencer/tests/watermarks.rs::a_first_record_moves_no_watermark_until_the_other_partitions_have_shown_theirs`

**How it showed.** A second reader dated the first of 60 old records now, and 19 of the others were late.

**Cause.** A partition's first record was held only to the other partitions' stored watermarks, and at the start there
are none. So any partition's first record could be believed, and the others then followed it.

**Fix.** Such a front moves no watermark until each other partition has shown a record, or that it has read its log
since. It is then held to the least of those records. A front that had moved no watermark was also forgotten at a
takeover, and now begins again from the stored decisions.

A first batch that is alone in its stream for a second was still believed,
until [a later fix](windows-lone-misdated-first-batch.md).

**Cost.** The first watermark of a stream with several partitions comes up to a heartbeat (1 s) later.

**Attacked.** By running 24 backfills, on two and eight partitions, with one or two misdated batches in each of the
first three places. Two had late records, by [a cause that is now fixed](windows-two-misdated-first-batches.md).
