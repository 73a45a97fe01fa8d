# A job that is cancelled just as it outlives its build can start again all the same

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** modelling the restart for the simulator
- **Tests:** `crates/sim/tests/stories/upgrades.rs::a_batch_job_that_outlives_its_build_starts_again_unless_it_is_cancelled`

**How it showed.** Only in the simulator. A cancel was answered, and the job's successor ran to its end.

**Cause.** A cancel that found no successor relied on the node that started one to look for the cancel afterwards. That node could die first, or the request could have been swept away, since its job had ended.

**Fix.** The cancel stores a tombstone under the successor's id, unless that has a plan. One conditional write thus settles the race.
