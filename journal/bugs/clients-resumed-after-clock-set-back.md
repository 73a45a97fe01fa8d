# A send that is resumed after an hour can count one batch twice, if its machine's clock was set back meanwhile

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](clients-key-expired.md)
- **Tests:** `tests/faults/test_stream_clocks.py::test_a_send_that_is_resumed_after_its_machines_clock_was_set_back_counts_once`, `tests/streams/test_senders.py::test_a_resumed_batch_is_as_old_as_the_clusters_clock_says`, `tests/streams/test_senders.py::test_a_node_refuses_a_retry_that_is_too_old_though_the_senders_clocks_stood_still`, `tests/streams/test_senders.py::test_a_sender_with_a_wrong_clock_dates_its_batch_by_the_clusters`

**How it showed.** A batch was stored. Eighty minutes passed for the cluster and none on the sender's clock, and
`--resume` stored the batch again. Python's `resume_key` was checked in the same way.

**Cause.** [A batch's age](clients-key-expired.md) was taken from the sender's wall clock. The check failed if that lost
over ten minutes, or if the send was resumed on a machine whose clock was that far behind.

**Fix.** Before each batch, a sender reads the cluster's time from a new header, `Firstlight-Time`, and dates a new batch by
it. Every try carries `Firstlight-Expires`, 50 minutes after that date. A node compares it with the batch's time of arrival, by
which keys also expire, and replies 410 if it has passed. That also covers a sender whose clocks both stand still between two
tries, as in a paused virtual machine. The sender's own check remains, for proxies that remove the headers; behind one of
those it is as good as before, and no better. The larger of the wall and monotonic ages would not have helped, since a resumed
send is usually another process.

**Cost.** Two optional headers, and one more request for each batch, which was not timed. `GET /v1/streams/NAME/columns` gets 503
from a node that cannot check its clock, as batches do. Two functions of the Rust client take one more argument.

**Attacked.** A tester sent with both clients under kills and pauses, and each record counted once.
A node whose clock was two hours out, one of two or three, still gave the cluster's time.
A batch did count twice [if the cluster's own clock was set back](streams-key-lost-when-clock-set-back.md), which is mended in part.
