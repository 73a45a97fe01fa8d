# A batch that takes longer than `--idle` to arrive makes the rest of a load of old records late

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of the core
- **Tests:** `tests/streams/test_held_up_senders.py::test_a_batch_that_is_still_arriving_is_not_silence`, `tests/streams/test_held_up_senders.py::test_neither_a_stalled_upload_nor_empty_batches_hold_a_window_open`

**How it showed.** `stream send` loaded 100,000 ordered records into four healthy nodes, over a link of 6 Mbit/s. It exited with 0, and 50,849 were late.

**Cause.** A sequencer knew only of batches that had reached the log. So it took a slow upload for silence, and leapt to the present.

**Fix.** A node that gets more bytes of a body that is over 250 ms old appends a *notice* to the stream's log: a batch with no lines, whose key and
digest are zero. So does a node that has no memory for a batch. A notice ends the silence, as a record does. Only arriving bytes count, and a sender's
own empty batch is no notice, so to hold a window open still takes an ingest token and something sent in every `--idle`.

**Cost.** Up to two small appends a second, from each node to each stream that has a slow sender. Windows wait for such a sender, even if its batch
never arrives whole. An older build reads a notice as an empty batch. The clients still begin the same upload at one more node each second.

**Attacked.** A tester reran its tests and the load over a slow link, and sent nine slow batches, each again under its key, amid loads of
old records on three nodes. No record was late or counted twice. A slow request to a stream on an existing topic was refused, and added
nothing to it.
