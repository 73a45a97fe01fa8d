# A resent batch counts twice if a stopped stream's log lost it after it was salvaged

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** modelling the salvage for the simulator
- **Tests:** `tests/faults/test_resumed_streams.py::test_a_salvaged_batch_is_known_by_its_key_though_the_log_then_loses_it_too`, `crates/sim/tests/stories/revisions.rs::a_streams_own_log_is_salvaged_and_resumed_with_each_batch_once`

**How it showed.** A partition halted, and a later batch went from its log to the table. The log then lost that batch too. After `stream resume`, its sender's retry was in the table a second time.

**Cause.** No decision has a salvaged batch's key, so the resumption read the keys from the log again. But whatever damaged that log may still be at work.

**Fix.** The keys go to `streams/ID/salvaged/` before their rows are committed. An earlier build ignores that folder.
