# A sample's build can take a minute beside queries that refresh often

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Tests:** `crates/node/src/scheduler/run_queue/tests.rs::upkeep_keeps_its_share_beside_answers_that_go_by_deadline`, `tests/faults/test_faults.py::test_every_promise_holds_while_a_streams_sample_follows_it`

**How it showed.** The fault test failed with "the sample was extended less than twice". One build of a tiny table had
run for 60 s.

**Cause.** [The new order of work](jobs-late-job-takes-the-node.md) gives three quarters of the background to answers
that are due. Builds have no deadlines, so their sixteenth became a sixteenth of the last quarter.

**Fix.** While deadlines take their share, a build's time weighs three times a user's, and not fifteen.

**Cost.** Beside a build and one user, that user's work with no deadline gets 3/16 of the background, and not 15/64.
