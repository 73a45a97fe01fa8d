# After a virtual machine is paused with its clocks, good records are called `future` for up to 10 s

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/faults/test_slow_clocks.py::test_a_machine_that_was_paused_with_its_clocks_makes_no_record_future`

**How it showed.** One node of three was stopped for longer than `--ahead`, and both its clocks went on from where they had stood. It
acknowledged the next five batches, and all were `future`. The same stop with running clocks does no harm.

**Cause.** `is_sync_due` in `node/src/cluster/clock.rs` asks the peers every 10 s of the monotonic clock, or [when the date steps against
that](streams-future-after-suspend.md). Neither happens here, though the node could tell from its lost lease, and a sequencer from a head
that is ahead of its clock. By reading, keys that it sequences after a pause of over 65 minutes expire at once.

**Fix.** A record is `future` only by a vote that began after it arrived, so the pause need not be noticed. A sequencer that finds a head ahead of its clock also asks again. [The decision](../685-clocks-that-cannot-lose-a-record.md) has the rule.

**Cost.** A batch with a `future` record waits for a round trip to the peers, and gets 503 if neither most of them nor the store answer.
