# A backfill is late if its very first batch is mostly dated now, and a pause follows it

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/streams/test_watermarks.py::test_a_misdated_first_batch_that_a_pause_follows_makes_no_backfill_late`, `crates/protocol/src/sequencer/tests/watermarks.rs::a_lone_first_batch_waits_for_a_second_or_for_the_stream_to_go_idle`

**How it showed.** It is what two fixes left: [for one partition](windows-misdated-first-batch-of-one-partition.md), and
[for several](windows-misdated-first-record.md). One record dated now was sent to a new stream, the sender paused, and then
sent old records in order. All of those were late. The pause had to be 5 s with one partition, about 1 s with several, and
a moment on an existing topic of one partition.

**Cause.** A first batch that nothing had contradicted was believed after a fixed wait, however long `--idle` was.

**Fix.** A batch that is alone in its stream moves no watermark until a second one comes, or the stream has been silent for
`--idle`, when the clock takes over as it always has. If the second lies behind the first, event time begins at the second.
With one partition it is still late if the stream goes idle within 5 s and no more follow it.

Waiting for `--idle` had been rejected because a loaded file of one batch would have no window for that long. So such a
batch is still believed: it is mostly older than the lateness, and spans more than the lateness. What comes after a load and lies
behind it is late, as for any load that is out of order.

**Cost.** With a long `--idle`, a stream whose only batch is mostly dated now, or is all of one moment, shows no watermark until
its second batch. Only the first kind can have a window that waits for that. A live stream's second batch is on time even if it is old.
A load of one batch also waits for a second, or for `--idle`, if its sequencer is replaced in the seconds before it is believed.

**Attacked.** The sequencer's test tries four misdated batches, on one and four partitions, of our own log and of an existing
topic, with and without a takeover, before a quick backfill and one that pauses 10 s between batches.
A second reader sent one live record, a load of old records, a load of the last minute, and a live stream with an old second batch, to one and
four partitions, with an `--idle` of 5 s and of an hour, before and after the fix. Every record had the same timing, and every stream showed its open
windows. Each first window came within 0.5 s of its old time, but for one that was 3 s later: four partitions, after the old second batch.
