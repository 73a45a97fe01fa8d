# One misdated record before a pause makes the rest of a load late

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_odd_batches.py::test_one_misdated_record_before_a_pause_does_not_make_a_load_late`

**How it showed.** The last line of a tenth batch was dated an hour ahead. After a pause of 9 s, the next 1,000 records were all late.

**Cause.** The sequencer took the later of a batch's last time and its median as the front, and moved the watermark there after 5 s of
silence.

**Fix.** A pause takes the watermark to the least of the last three records, and on from there only by steps that [keep the load's pace](../612-the-end-of-a-load.md).

A last record that is dated *now* still ends a load, as is documented, even if that date is wrong.

**Cost.** A finished load with unevenly spaced records may keep up to two more windows open. The head has a new field, in format 6.
