# Two misdated batches among a stream's first three make the rest of a backfill late

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/streams/test_watermarks.py::test_a_misdated_first_record_is_not_vouched_for_by_another_partitions_misdated_one`

**How it showed.** On two partitions, the second and third of 30 old batches were dated now, and 17 of the others were
late. The guide says that it takes three to cross a gap.

**Cause.** A partition's first record was held to the *greatest* time that each other partition had shown, though that
partition did not believe it itself.

**Fix.** It is held to the least time that each has on record, as a front already is after a takeover.

**Cost.** If another partition's first records include a very old one, a first watermark may start there. It catches up
after three batches, or by following the others.

If the very first two batches are both misdated, and the third comes over a second or so later, they are still believed.
