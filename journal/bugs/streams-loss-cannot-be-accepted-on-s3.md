# On S3, no node starts even after the loss of a stream's log has been accepted

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** the audit's first runs with halts
- **Tests:** `tests/external/test_stores.py::test_an_empty_object_accepts_the_loss_of_a_streams_log`

**How it showed.** The operator created the empty file `accept-loss`, as the refusal told them to. Every node then failed to read it, and exited.

**Cause.** Its presence was tested by reading it. A read asks for a range, and S3 refuses any range of an empty object.

**Fix.** The node asks only for its size.
