# A node that wakes writes `_SUCCESS` into an output in S3 that its user has taken away

- **Status:** fixed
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

**Fix.** Both markers are written in the staging folder, and the store copies them into the target. Once that folder is discarded, the copy
fails. The conditional put has moved to [a lock beside the target](../693-fencing-an-outputs-markers.md).

**Cost.** About 14 more requests for each output in S3, by counting. A zombie that dies at once may leave a hidden lock, which the next job takes over.
