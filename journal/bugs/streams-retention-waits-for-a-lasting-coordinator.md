# A stream's retention deletes nothing while a continuous query's coordinators keep changing

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the eighteenth audit
- **Tests:** `tests/streams/test_altering.py::test_retention_does_not_wait_for_a_continuous_querys_new_coordinator_to_last`

**How it showed.** With a retention of 20 s, every record was still there [after 166 s of faults](../audit/runs.md#trials-on-the-release).

**Cause.** Each new coordinator waited 60 s before it moved its job's pin, so a job that moved more often never did.

**Fix.** A coordinator moves the pin at its first cut. That makes a write more likely to race with a cancel or a successor, so a pin now only
rises, and is never made again once it is released.

**The pin still lags by up to a minute.** A successor's first cut is the one that it inherits. If that cut closed a window, its records are still needed, and stay
until the pin next moves. In two runs that killed the node as the window appeared, the record went after 69 s. The first form of the test often met this case.
