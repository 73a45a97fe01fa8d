# A batch still counts twice after a freeze of over three hours, or one that outlasts `--history`, or a suspend

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/faults/test_stream_clocks.py::test_a_copy_that_reaches_the_log_after_the_history_has_forgotten_its_key_counts_once`, `tests/faults/test_stream_clocks.py::test_a_copy_that_a_machine_was_reading_when_it_was_suspended_counts_once`, `crates/protocol/src/sequencer/tests.rs::an_overdue_batch_that_cannot_be_checked_counts_only_if_it_has_no_key`, `crates/storage/src/streams/tests.rs::a_logged_batch_shows_whether_its_sender_gave_a_key`, `crates/storage/src/streams/log/embedded.rs::a_writer_that_slept_for_hours_links_nothing_more`

**How it showed.** It is what [the first fix](streams-frozen-node-doubles-a-batch.md) left. With `--history 1m`, a copy that
reached the log 70 minutes late counted again. So did one whose body a node was reading when its date leapt by 70 minutes, as in a suspend.

**Cause.** A search for an expired key that ran out of pages, or of history, was taken to show that the key was new. And
freezes were timed only by the monotonic clock, which stands still in a suspend.

**Fix.**

- Such a search is inconclusive, and a batch with a sender's key is then left out. Nobody has been told that it counts: a
  node that appends over four minutes after a request began believes only the stored decision, and answers 503 if that left the batch out.
- A batch with no key is acknowledged unseen, and so is never left out. Its random key now shows what it is. Only the embedded log could
  write it twice, if its writer froze while the first link was read and trimmed. An append now links nothing after ten minutes (by reading).
- A request's age is also taken by the wall clock, from before its body is read.

**Cost.** A sender that has waited out such a freeze gets 503, and so may one whose batch is in flight when a node's date is set
forward by over four minutes. A batch with no key that an older build logged is taken for one with a key. That matters only if
it was itself over five minutes on its way to the log, is still unread at the upgrade, and meets an inconclusive search.

Not run: the limit of 2,048 pages, Kafka, a real suspend, and the 503 after the append.
