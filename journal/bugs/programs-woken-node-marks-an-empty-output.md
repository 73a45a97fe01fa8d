# A node that wakes writes `_SUCCESS` into an output in S3 that its user has taken away

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/external/test_woken_publishers.py::test_an_output_that_was_taken_away_stays_away`

**How it showed.** A coordinator froze just before it wrote `_SUCCESS`. Another node finished the job, and the user deleted the output. The
first woke, and the target came back with `_SUCCESS` and no parts, which readers are told to take for a whole output. Frozen at an earlier
step, it brought back `_FIRSTLIGHT`, which by reading makes the next job's target "already exist". The freeze must fall on one of those two
requests.

**Cause.** `claim` and `mark` in `storage/src/output/objects.rs` write to the target with no fence, and are retried. Unlike an upload,
neither is followed by `check_open`.

**Tried.** Nothing yet.
