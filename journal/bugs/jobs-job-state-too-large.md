# A job whose state etcd refuses hangs, and cannot be cancelled

- **Status:** fixed
- **Class:** 3
- **Reported as:** protocol 5
- **Found by:** the author of the `protocol` report on `96875c7`
- **Tests:** `tests/faults/test_job_endings.py::test_a_job_with_many_reducers_recovers_on_many_nodes`, `tests/faults/test_job_endings.py::test_a_job_whose_state_etcd_will_never_take_fails`, `tests/faults/test_job_endings.py::test_a_job_whose_error_quotes_a_long_value_fails_and_does_not_hang`

**How it showed.** A recovery of 2,000 reducers on 72 nodes, or an error that quoted 2 MB, left a job running for ever.

**Cause.** Every part of a recompute listed all its reducers, so the job state grew with nodes times reducers. A write
that etcd refused was retried without end, and a coordinator decides nothing during a write.

**Fix.** The parts of a recompute share one stored list of reducers, and further recomputes wait while those in the job
state have 32,768 entries. If etcd finds a job state too large all the same, the job fails and says so.

**Cost.** Format: a stored map task may refer to the one before it. Older job states are still read.

**Attacked.** By running, on an etcd that takes 12 KB: a job of 4,000 maps failed at once with the cause.
