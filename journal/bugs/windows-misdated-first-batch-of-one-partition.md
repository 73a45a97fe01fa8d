# In a stream of one partition, a misdated first batch makes the rest of a backfill late

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a second reader
- **Tests:** `tests/streams/test_watermarks.py::test_a_misdated_first_batch_that_is_alone_makes_no_backfill_late`, `tests/streams/test_watermarks.py::test_a_lone_first_batch_is_believed_if_too_few_contradict_it`, `crates/protocol/src/sequencer/tests/watermarks.rs::the_batches_after_a_lone_first_one_decide_whether_it_was_misdated`

**How it showed.** A second reader sent one record dated now to a new stream of one partition, and then old records in
order. All of those were late.

**Cause.** The first batch had nothing to be compared with, so its median was believed. After two batches, this looks
just like a live stream whose second batch is late.

**Fix.** The batches after those two tell the cases apart, so the sequencer reads ahead. The first batch moves no
watermark by itself, and a chunk that lies behind it stays open; its batches are acknowledged as usual. Three such
batches in a row, or a hundred times the first one's records, outvote it. A batch that agrees with it, or a pause of 5 s
(or a shorter `--idle`), confirms it: the watermark is then stored first, and the open chunk gets the timings that it
always got. [A later fix](windows-lone-misdated-first-batch.md) lets the pause last for all of `--idle`.

**Cost.** Once in the life of a stream of one partition: if no second batch comes, its first watermark is up to 5 s
later; and a late second or third batch reaches the table up to 5 s after the last of them. If the sequencer is replaced
during that wait, they count as on time.

**Attacked.** Eight orders of live, old and future batches, each resent to three nodes and then with another body, got
the timings above, and every reply came at once. When all nodes were killed before the table had the chunk, a decided one
was replayed with the same timings, and an open one counted once, as on time. The tutorial's stream has four partitions,
and does not wait; with one, its first window comes after 5.6 s and not 2.6 s.
