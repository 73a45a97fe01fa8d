# A batch counts twice if a node that had a copy of it freezes until the key has expired

- **Status:** fixed
- **Class:** 2
- **Reported as:** streams (by reading)
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `tests/faults/test_stream_clocks.py::test_a_copy_that_reaches_the_log_after_its_key_has_expired_counts_once`, `crates/protocol/src/sequencer/tests/keys.rs::a_copy_that_a_frozen_node_appends_after_its_key_has_expired_does_not_count_again`, `crates/storage/src/streams/tests.rs::an_expired_key_is_found_in_the_stored_decisions`, `crates/node/src/streams/freezes.rs::only_the_moments_after_a_long_freeze_are_suspect`

**How it showed.** By reading, and then in the sequencer's test. A node freezes with a batch, and the sender sends it to
another. The first wakes 70 minutes later and appends its copy, which counts too. A freeze of 15 minutes is enough if it
is a resend, made 55 minutes after the batch first counted.

**Cause.** A key expires 65 minutes after it was first seen, and nothing bounded how long a copy may take to reach the log.

**Fix.** There are two places to freeze.

- After the node has stamped the batch's arrival. The sequencer sees that the batch is overdue, and looks for its key in the
  stored decisions of the hour before that arrival, and of the time since. To drop an overdue batch unseen would be simpler,
  but it may be the only copy, and one with no key has already been acknowledged.
- Before that, as when the request waits in its socket. It would get a fresh stamp, so for 30 s after a freeze of over four
  minutes a node answers batches that have keys with 503.

**Cost.** Those 503s, and up to 2,048 reads of the shared store for each overdue batch, while its partition waits. That
limit keeps a standby from replacing every sequencer that searches. It covers over three hours past the key's expiry, if `--history` keeps
the decisions. A longer freeze could still double a batch, until [a later fix](streams-long-freeze-doubles-a-batch.md).

**Attacked.** A second reader stopped a real node for 248 s with a batch in its socket, and sent that batch to another node. The woken node
answered 503 to the waiting request and to resends 11 s and 22 s later, and 200 from 33 s on. The batch counted once. The search for an expired key
has been run only on the embedded log. A machine that is suspended whole may not count that time, and then did not refuse the requests that it had already taken in: the later fix covers that too.
