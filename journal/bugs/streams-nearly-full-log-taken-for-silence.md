# An embedded log whose disk has room for a probe, but not for a batch, makes the rest of a load of old records late

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/faults/test_stream_stores.py::test_a_sender_whose_batch_does_not_fit_on_the_logs_disk_is_not_taken_to_be_silent`

**How it showed.** With 150 KB free, a sender tried a larger batch every second for 15 s. Once there was room, the batch
was late.

**Cause.** [The probe's one byte](streams-unwritable-log-taken-for-silence.md) could be written, so the stream seemed to
be silent, and the clock moved its watermark.

**Fix.** An append that fails leaves an empty file, which needs no room and which every node sees. For 5 s from then the
log gives no end, so that time counts as an outage.

**Cost.** After a failed append, silence closes no window for 5 s more.

**Attacked.** By running the real `stream send`, with its own pauses between tries, on two nodes and four partitions with the default `--idle`.
The disk had 30 KB free for 25 s. All 200 old records were on time, and in their window.
