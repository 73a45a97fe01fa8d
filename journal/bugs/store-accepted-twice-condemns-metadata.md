# Two nodes that accept one loss can make the cluster take its metadata store for restored

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](store-accepted-copy-leaves-stream-unreadable.md)
- **Tests:** `tests/faults/test_accepted_loss.py::test_two_nodes_that_accept_one_loss_do_not_take_the_metadata_store_for_restored`

**How it showed.** An old copy of the store was accepted under three running nodes. All three exited with "the metadata store has gone back
in time", and none would start again, though that store was sound. Another time, one node exited. That was twice in about 50 tries.

**Cause.** A heartbeat whose write conflicts takes it that another has raised the count, and writes the next marker. But to count an accepted
loss changes the record without raising the count, so that marker is ahead of it. The fix brought that write in.

**Fix.** Accepting a loss raises the count of heartbeats too, as a heartbeat that conflicts with it assumes.

**Cost.** None.

**Attacked.** A tester ran the test and its control again, and read every conditional write of the cluster's record. Each one that changes an existing
record now raises the count. Nothing was found, and no other race was run.
