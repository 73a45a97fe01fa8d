# On a busy cluster, a job with large state can go over 10 s without a refresh

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `3d0ee349`
- **Found by:** a design review, in the simulator
- **Tests:** `crates/sim/tests/load.rs::every_job_is_refreshed_in_time_and_heavy_ones_too`, `crates/sim/tests/load.rs::a_wide_heavy_job_is_refreshed_in_time_under_overload`

**How it showed.** `firstlight-sim load 16 1 2`, `16 1 5` and `100 4 2` leave a heavy job 11 to 14 s without a refresh. No answer is wrong.

**Cause.** The job has no small parcel left in its reserve, and none of the large ones that it asks for becomes whole. We infer that their
slices take turns at the slowest reducer, so that all arrive late together.

**Tried.** [Asking no further senders](../810-admitting-by-work.md) mended it on 16 simulated nodes, and not on 100. It was taken back with the other changes of that entry. Not tried: all reducers taking
parcels in one order.
