# A cancelled job gives up its last estimate while that is still being recomputed

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Tests:** `crates/node/src/coordinator/stop_timer.rs::a_cancelled_job_waits_while_its_recovery_advances_but_not_for_ever`, `tests/faults/test_faults.py::test_every_promise_holds_while_samples_are_read_and_built`

**How it showed.** At a load of about 140 on 32 cores, the fault test failed with "answer 4 has no cut of this plan". A job was
cancelled as its coordinator and only reducer died, and it stopped 33 s later with no rows.

**Cause.** [A successor waited 30 s](jobs-cancel-fails-the-job.md) for the last estimate, however well its recovery was going.

**Fix.** The 30 s start again whenever a chunk has been recomputed, up to 2 minutes in all. Nobody has attacked this fix yet, and
no test of real processes provokes so slow a recovery every time.

**Cost.** Such a cancel can take 2 minutes.
