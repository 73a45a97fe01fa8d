# A resent batch can count twice if the cluster's clock ran over an hour ahead without the watermark, was set back, and the sequencer then changed

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](clients-resumed-after-clock-set-back.md)
- **Tests:** `tests/faults/test_stream_clocks.py::test_a_send_that_is_resumed_after_the_clusters_clock_was_set_back_counts_once`, `tests/faults/test_stream_clocks.py::test_a_batch_counts_once_if_its_node_restarts_after_the_clusters_clock_was_set_back`

**How it showed.** A lone node stored a batch. Its date then ran 80 minutes ahead for a few seconds, and was put right. After one
more batch, `--resume` stored the first again. With 40 minutes it counted once. The build from before that fix does the same.

**Cause.** The key expires while the clock is ahead. A sequencer searches the stored decisions for a batch that could repeat an
expired key, but at its first decision after the clock is set back, it lowered that bound to match. `Firstlight-Expires` is by
the same clock, so the batch seems young.

**Tried.** The bound is now lowered only to the clock itself, and not to 65 minutes before it. That mends the case above. It also
holds after a takeover, if the stored watermark or heartbeat is still ahead, as the watermark of a live stream is.

The bound was not stored. So a successor did not search if the watermark never went ahead, as in a load of old records, and the
heartbeat has since been replaced. The case `old` shows that. Taking the bound from the clocks of the remembered decisions was
considered and not built: a successor could then leave out a batch whose sender has been told that it counts.

**Cost.** After the cluster's clock is set back by over five minutes, each new key is searched for in the stored decisions, for up
to an hour, and again after each takeover while the watermark is ahead. A search may read an hour of decisions, so a busy stream
may fall behind and answer 503.

**Attacked.** A tester set a loaded node's clock 80 minutes ahead and back, and sent 201 batches again: each counted once, where the build before stored 170 twice.
With about 20 minutes of decisions in each of four partitions, on two cores, the stream then kept up with 200 batches a second. Of 600 a second it took
about 265, with replies of up to 4.4 s and exact counts, where the build before took them all. Each new key reads every page, and only 256 are
cached, so a full hour of decisions should be slower still.

**Fix.** The bound is stored in the head, by the same write as the decision that expires the keys. A successor therefore searches exactly
when its predecessor would have. A sequencer withholds its verdict by that same bound, so no sender is told that a batch counts which a
successor could leave out. The watermark no longer raises the bound at a takeover.
