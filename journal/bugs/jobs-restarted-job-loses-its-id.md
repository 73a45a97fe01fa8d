# The id of a job that started again after an upgrade expires while the job still runs

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_restarted_job_ids.py::test_a_job_keeps_its_id_if_it_runs_on_for_longer_than_the_retention`

**How it showed.** One `--retention` after the upgrade, the only id that the client had got 404, while the new job ran on. After a plain restart the id serves. So with any retention,
such a job's result is served under that id for less than is promised, by as long as the new job took.

**Cause.** The collector and the archive take the old job for any failed one, and count from its own end (`node/src/operations/garbage.rs`). Only its plan leads to its successor.

**Tried.** Nothing yet.
