# After `stream resume`, a lost batch that is sent again gets 200 and is not stored

- **Status:** open
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_resumed_streams.py::test_a_decided_batch_that_was_lost_counts_when_it_is_sent_again`

**How it showed.** A log lost a batch that had been decided and was not yet in the table, and the stream was resumed. The batch was sent again with its key,
got 200, and reached no table.

**Cause.** The keys of the decisions that a resumption gives up are still remembered, so the resend is taken for a repeat. (By reading.)

**Tried.** Nothing yet. The resumption could name the keys that the salvage did not take, for the sequencer, the search of old keys and later salvages to
forget. But the salvage's notes may be lost too, and a key that is wrongly forgotten lets a batch count twice.
