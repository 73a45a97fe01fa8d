# A resumed send counts a batch twice if the cluster's own clock ran over an hour ahead, and was set back

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](clients-resumed-after-clock-set-back.md)
- **Tests:** `tests/faults/test_stream_clocks.py::test_a_send_that_is_resumed_after_the_clusters_clock_was_set_back_counts_once`

**How it showed.** A lone node stored a batch. Its date then ran 80 minutes ahead for a few seconds, and was put right. After one
more batch, `--resume` stored the first again. With 40 minutes it counted once. The build from before that fix does the same.

**Cause.** The key expires while the clock is ahead. A sequencer searches the stored decisions for a batch that could repeat an
expired key, but at its first decision after the clock is set back, it lowers that bound to match. `Firstlight-Expires` is by
the same clock, so the batch seems young.

**Tried.** Nothing yet.
