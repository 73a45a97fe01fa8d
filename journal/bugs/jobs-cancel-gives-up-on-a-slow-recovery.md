# A cancelled job gives up its last estimate while that is still being recomputed

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the fault test
- **Tests:** `crates/node/src/coordinator/stop_timer.rs::a_cancelled_job_waits_for_a_slow_recovery_but_not_for_ever`, `crates/node/src/coordinator/stop_timer.rs::an_outage_of_the_metadata_store_does_not_use_up_the_wait`, `tests/faults/test_faults.py::test_every_promise_holds_while_samples_are_read_and_built`

**How it showed.** At a load of about 140 on 32 cores, the fault test failed with "answer 4 has no cut of this plan". A job was
cancelled as its coordinator and only reducer died, and it stopped 33 s later with no rows.

**Cause.** [A successor waited 30 s](jobs-cancel-fails-the-job.md) for the last estimate, however well its recovery was going.

**Fix.** At first, the 30 s started again whenever a chunk had been recomputed or a retained run fetched, up to 2 minutes in all. A gap
between two writes of the job state counts for at most 5 s. No test of real processes provokes so slow a recovery every time.

That was not enough. On a busy machine the same fault test failed in the same way: three nodes of five were killed, and a cancelled job with
large state counted no step for 30 s. Why its recovery was so slow was not traced; [a rebuild on a busy survivor](jobs-rebuild-stays-on-a-busy-survivor.md)
would explain it. So the limit of 30 s is gone, and the wait is now 2 minutes, or [10 s for a job that has shuffled 2 GiB](../211-planning-and-stopping-in-a-rush.md).

**Cost.** Such a cancel can take 2 minutes, as it now does if its computation never ends, and as long again as etcd is away.

**Attacked.** Every node was killed and the checkpoints deleted, and the job was cancelled while its successor recomputed.
It stopped with its last estimate after a recovery of 37 s, after the successor was killed too, and after etcd or the only
node was frozen for 36 s. But with etcd frozen for 125 s it stopped with no rows, since the outage used up the wait. That is
fixed, and the same steps now give the rows. Reading showed that fetches did not count as progress; they now do. A single
step of over 30 s still looked like a computation that never ends, and that is what failed later.
A second reading found nothing more: a coordinator stores its state every 3 s, so ordinary gaps count in full.
The end of the 30 s limit was attacked by reading only. No test or guide relied on it, and only a successor ever waits.
