# A batch that waits for a parser counts as silence, so the rest of a load is late

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/faults/test_store_copies.py::test_a_batch_that_waits_for_a_parser_is_not_taken_for_silence`

**How it showed.** With `--idle 1s`, and large batches for another stream, a batch waited 4 s, and 18 of the last 20 records were late.

**Cause.** Ingest gives the sequencer no notice of that wait. (By reading.)

**Tried.** Nothing yet.
