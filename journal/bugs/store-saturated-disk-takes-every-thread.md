# On a saturated disk, a node on the embedded stores piles up blocked threads

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/faults/test_saturated_disk.py::test_threads_stay_bounded_and_the_node_recovers`

**How it showed.** With five syncs a second and 32 clients that give up after 0.2 s, a node had 555 threads within 4 s. Of the 511 that waited for
a sync, 439 were writing to the shared store, 64 to a log, and only 8 to the metadata store, which had been the suspect.

**Cause.** A blocking call cannot be cancelled, so each request that was given up left one behind. They took all 512 of the runtime's blocking
threads, and even a lease's renewal, which needs no sync, then queued behind them.

**Fix.** Each store lets 32 writes run at once, and a call keeps its turn until it has ended. One that is given up before its turn never starts.
The metadata store's reads and leases have turns of their own, and a vital write to the shared store needs none.
