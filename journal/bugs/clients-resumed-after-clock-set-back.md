# A send that is resumed after an hour can count one batch twice, if its machine's clock was set back meanwhile

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/faults/test_stream_clocks.py::test_a_send_that_is_resumed_after_its_machines_clock_was_set_back_counts_once`

**How it showed.** A batch was stored. Eighty minutes passed for the cluster and none on the sender's clock, and
`--resume` stored the batch again. Python's `resume_key` is checked in the same way.

**Cause.** [A batch's age](clients-key-expired.md) is taken from the sender's wall clock. The check fails if that loses
over ten minutes, or if the send is resumed on a machine whose clock is that far behind.

**Tried.** No fix yet. Taking the larger of the wall and monotonic ages does not help: both senders already give up
after 150 s of monotonic time, that clock stops in sleep, and a resumed send is usually another process. The age must
come from the cluster's clock, so a node must tell senders its time, which changes the API. Nothing was built, for lack of time.
