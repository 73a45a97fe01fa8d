# Two misdated batches among a stream's first three make the rest of a backfill late

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](windows-misdated-first-record.md)
- **Tests:** `tests/streams/test_watermarks.py::test_a_misdated_first_record_is_not_vouched_for_by_another_partitions_misdated_one`

**How it showed.** On two partitions, the second and third of 30 old batches were dated now, and 17 of the others were
late. The guide says that it takes three to cross a gap.

**Cause.** A partition's first record was held to the *greatest* time that each other partition had shown, though that
partition did not believe it itself.

**Fix.** It is held to the least time that each has on record, as a front already is after a takeover.

**Cost.** If another partition's first records include a very old one, a first watermark may start there. It catches up
after three batches, or by following the others. And if a stream begins with two loads that reach different partitions
within a second or so, every watermark may start at their earliest record. Their windows then wait for more batches, or
for `--idle`: two loads of the same 100 s gave 97 windows at once before the fix, and none after it. That is a delay,
where the bug left records out of windows, so the fix stays.

If the very first two batches are both misdated, and the third comes over a second or so later, they are still believed,
as the guide says of a second batch. No rule can tell them from the start of a live stream, which is the same input.
Asking for a third would only move the case to three batches, and hold a sparse stream's windows for longer.

**Attacked.** By running loads on seven partitions, before and after the fix, which showed the second cost and the
remaining case. No test in its file sends that order. This test and the older ones of a misdated first batch
passed five times on overloaded cores.
