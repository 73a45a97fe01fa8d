# A node whose clocks both stop can acknowledge a batch for a stream that was dropped and made again

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the code
- **Tests:** `tests/faults/test_paused_across_a_drop.py::test_no_batch_is_acknowledged_for_the_stream_that_had_the_name_before`

**How it showed.** With the pause emulated on `6bb287f8`, a batch got 200 and reached no table. It is what [an earlier fix](streams-lease-across-suspend.md) left.

**Cause.** The lease on a stream's definition is measured by the node's own clocks.

**Fix.** A creation deletes the logs of the dropped streams of its name before it takes that name. An append under an old lease then fails, whatever the clocks say.

**Cost.** A creation may wait for a topic's deletion. Until the name is used again, such a node may answer 200 in place of 404.
