# A node that wakes from a suspend can acknowledge a batch for a stream that has been dropped

- **Status:** fixed
- **Class:** 1
- **Reported as:** streams, by hand
- **Found by:** the author of the `streams` report on `96875c7`
- **Tests:** `crates/storage/src/streams/shared_read.rs::a_read_from_before_a_suspend_is_not_used`

**How it showed.** With a suspend emulated across a drop and a creation, a batch that was sent after the creation got
200 and was lost, once in five tries.

**Cause.** The 500 ms lease on the list of streams was timed by the monotonic clock, which stands still in a suspend.

**Fix.** The lease must hold by the wall clock too. The test moves the recorded time; the emulated suspend was not
repeated.

**Cost.** None.

**Attacked.** By running, with the emulated suspend that had not been repeated: a node was stopped, with its monotonic clock, across a drop and a
creation, and was sent a batch as it woke. All ten batches got 200 and were in the new stream's table. By reading, a pause that stops both clocks cannot be seen.
