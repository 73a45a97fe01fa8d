# On an overloaded large cluster, a job with large state can go over 10 s without a refresh

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `3d0ee349`
- **Found by:** a design review, in the simulator
- **Tests:** `crates/sim/tests/load.rs::a_wide_heavy_job_is_refreshed_in_time_under_overload`

**How it showed.** `firstlight-sim load 100 4 2` leaves a heavy job 11.9 s without a refresh. It was 13.7 s. No answer is wrong.

**Cause.** The job has no small parcel left in its reserve, and none of the large ones that it asks for becomes whole. We infer that their
slices take turns at the slowest reducer, so that all arrive late together.

**Tried.** [Asking no further senders](../810-admitting-by-work.md) mended the same on 16 nodes, and not here. Not tried: all reducers taking
parcels in one order.
