# A cancel takes 30 s and fails the job, if its coordinator has died and its cut has no answer

- **Status:** fixed
- **Class:** 5
- **Reported as:** protocol 10
- **Found by:** the author of the `protocol` report on `96875c7`
- **Tests:** `tests/faults/test_job_endings.py::test_a_cancelled_job_stops_after_its_coordinator_has_died`

**How it showed.** The cancel got 503, and the job ended in `error`.

**Cause.** A successor could stop only with an estimate of its own. The timeout also ran from the cancel, so an outage
of etcd counted against it.

**Fix.** If the stored cut has no answer, or none comes [in time](jobs-cancel-gives-up-on-a-slow-recovery.md), the job stops
with no rows and that cut's coverage.

**Cost.** Such a `stopped` has no rows, though its coverage is above zero. It has a warning that says so.

**Attacked.** Reading showed that such a `stopped` had the `seq` of the lost estimate, which clients may have seen with
rows. It now has the next one.
