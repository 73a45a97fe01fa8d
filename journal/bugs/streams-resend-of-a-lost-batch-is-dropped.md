# After `stream resume`, a lost batch that is sent again gets 200 and is not stored

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_resumed_streams.py::test_a_decided_batch_that_was_lost_counts_when_it_is_sent_again`, `tests/faults/test_keys_of_lost_batches.py::test_every_batch_counts_once_if_all_are_sent_again`

**How it showed.** A log lost a batch that had been decided and was not yet in the table, and the stream was resumed. The batch was sent again with its key,
got 200, and reached no table.

**Cause.** The keys of the decisions that a resumption gives up are still remembered, so the resend is taken for a repeat.

**Fix.** The resumption's decision names the decided batches that neither the salvage's notes nor the log show to be in the table. The sequencer, the searches
of stored keys and later salvages all pass over those. [The decision](../686-whose-key-and-for-how-long.md) has the options.

**Cost.** A resumption reads the salvaged part of the log again. A salvaged batch whose note and message are both lost afterwards counts twice if it is resent.
Beyond 8,192 separate stretches of loss in one halt, the further keys stay taken.
