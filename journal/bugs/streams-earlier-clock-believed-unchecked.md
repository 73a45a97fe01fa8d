# A node of a pair believes its own slow clock, if the store does not tell it the time

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/faults/test_slow_clocks.py::test_a_slow_clock_that_the_store_cannot_correct_makes_no_record_future`

**How it showed.** Two nodes had S3 for their store. One's clock was set back an hour before it had first needed the cluster's time, so S3
refused its requests. It acknowledged five batches, and all were `future`. At ten minutes, which S3 allows, all were on time.

**Cause.** `synchronise` in `node/src/cluster/clock.rs` takes the earlier of two clocks that disagree for "the safe one". But an early
arrival makes records `future`. [An earlier fix](streams-lone-clock-believed.md) noted this branch, by reading. By reading, a slow store
does the same, also with three nodes of which one is silent.

**Fix.** Of clocks that disagree, the earliest bounds the watermark, and the latest decides what is `future`. A batch has both times. [The decision](../685-clocks-that-cannot-lose-a-record.md) has the rule.

**Cost.** While the clocks are split and one is fast, a misdated record may count in its own, later, window.
