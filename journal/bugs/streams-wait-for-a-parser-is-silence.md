# A batch that waits for a parser counts as silence, so the rest of a load is late

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of storage
- **Tests:** `tests/faults/test_store_copies.py::test_a_batch_that_waits_for_a_parser_is_not_taken_for_silence`

**How it showed.** With `--idle 1s`, and large batches for another stream, a batch waited 4 s, and 18 of the last 20 records were late.

**Cause.** Ingest gives the sequencer no notice of that wait.

**Fix.** From when a batch begins to wait for a parser until it is parsed, its node sends the stream notices, the first after a third of `--idle` or a second.
Silence is still presumed unless a node denies it, so a node that freezes with a batch in hand sends none.

**Cost.** One more task for each batch, not timed.
