# A batch still counts twice after a freeze of over three hours, or one that outlasts `--history`, or a suspend

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/faults/test_stream_clocks.py::test_a_copy_that_reaches_the_log_after_the_history_has_forgotten_its_key_counts_once`, `tests/faults/test_stream_clocks.py::test_a_copy_that_a_machine_was_reading_when_it_was_suspended_counts_once`, `tests/faults/test_stream_clocks.py::test_a_request_that_waited_in_its_socket_through_a_suspend_is_not_taken_for_a_fresh_one`, `crates/protocol/src/sequencer/tests/keys.rs::an_overdue_batch_that_cannot_be_checked_is_left_out`, `crates/protocol/src/sequencer/tests/keys.rs::no_sender_is_told_early_of_a_batch_that_a_successor_could_leave_out`, `crates/storage/src/streams/tests.rs::a_logged_batch_shows_whether_its_sender_gave_a_key`, `crates/storage/src/streams/log/embedded.rs::a_writer_that_slept_for_hours_links_nothing_more`

**How it showed.** It is what [the first fix](streams-frozen-node-doubles-a-batch.md) left. With `--history 1m`, a copy that
reached the log 70 minutes late counted again. So did one whose body a node was reading when its date leapt by 70 minutes, as in a suspend.

**Cause.** A search for an expired key that ran out of pages, or of history, was taken to show that the key was new. And
freezes were timed only by the monotonic clock, which stands still in a suspend.

**Fix.**

- Such a search is inconclusive, and a batch with a sender's key is then left out, and gets 503. Nobody has been told that it counts. A sequencer
  gives no early verdict on a batch that any successor could find overdue, and a node that appends over four minutes after a request began believes only the stored decision.
- Only a batch that ends with a marking byte is ever left out so. One with no key is acknowledged unseen, and has no mark; nor has any that an older build logged.
  Only the embedded log could write a batch with no key twice, if its writer froze while the first link was read and trimmed. An append now links nothing after ten minutes.
- A request's age is also taken by the wall clock, from before its body is read. Freezes are timed by `CLOCK_BOOTTIME`, which counts a suspend.

**Cost.** A sender that has waited out such a freeze gets 503, and so may one whose batch is in flight when a node's date is set
forward by over four minutes. While a partition's watermark is over five minutes ahead of the cluster's time, a batch with a key waits for its stored
decision, which takes up to half a second. A logged batch with a key is one byte longer; older builds ignore that byte.

**Attacked.** A second reader found that the first form of this fix could lose an acknowledged batch, and mended both ways. One was run: a batch with no key that
5510eb55 had logged late was left out. The other was found by reading: after the date had been set back, a successor could leave out a batch that a dead sequencer had
reported as admitted. These were then run on one node, with the decisions gone, and each acknowledged record counted once:

- An append was held at its link while the date leapt by 70 minutes, or 400 days. It got 503, and its resend counted.
- The date leapt by 400 days and back, and the node was then killed after each batch, and stayed down for ten minutes or more by its clock.
- It was killed after each ten batches, and stayed down for three days by its clock.
- In Kafka, a late copy with a key was left out, and a late batch with none counted.
- 5510eb55 and this build took turns on one log, and knew each other's keys.

Not run: the limit of 2,048 pages, several nodes, and a real suspend. That reader also saw that a request which was still unread in its socket at a suspend was taken for a fresh one, which `CLOCK_BOOTTIME` mends.

A third reader ran those mends. On one node, six steps of the date, from 5 minutes to 400 days and both ways, gave no 503: each of 35 batches
counted once, its resend got 200, and another body 409. After a simulated suspend, batches with a key got 503 for 30 s and then counted once; one with no key
was accepted. On three nodes, with one killed and one stopped for 7 s, four senders raced two bodies for each of 235 keys. Each key had one winner, and
the table held exactly those and the 215 acknowledged batches with no key. No batch in that run was overdue.
