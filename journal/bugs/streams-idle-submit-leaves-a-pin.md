# A submit that starts no job stops its stream's retention for an hour

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams, and one of the operator's tools
- **Tests:** `tests/streams/test_odd_batches.py::test_a_submit_that_starts_no_job_does_not_stop_the_retention`, `tests/faults/test_recovery_steps.py::test_a_submit_that_starts_no_job_keeps_no_record`, `crates/model/src/stream/pins.rs::a_submit_withdraws_no_pin_that_another_submit_or_an_earlier_job_needs`

**How it showed.** After a named query was submitted twice, records with a retention of 5 s were still there after 150 s.

**Cause.** The planner pins the stream for the new job's id before the name is looked at.

**Fix.** Each submit has its own share in its job's pin, and withdraws that on every path on which it stores no plan. The pin goes with its last share, so a repeat cannot unpin a running job.

**Cost.** One more write of the pins for each submit. A node that dies in a submit still leaves its pin for an hour.
