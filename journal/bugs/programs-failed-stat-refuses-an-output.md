# A `stat` that fails for a moment refuses an `--output` for good

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the promises, in [the fourteenth audit](../audit/runs.md)
- **Tests:** `tests/faults/test_failed_stats.py::test_an_output_outlives_failed_stats`

**How it showed.** While some of one node's `statx` calls gave `EIO`, a submit with a good `output` got 400, "cannot write to …: No
such file or directory". A fault must give 503, so that the client tries again (P33). Nothing was lost or written.

**Cause.** `resolve` in `output/allowed.rs` takes any error but `NotFound` to mean that the path exists, and `admit` makes every
error of `resolve` permanent. `check_vacant` takes any error to mean that the path is free.

**Fix.** An I/O error, a stale handle or a timeout there is a temporary failure, so the client tries again.

**Cost.** None.

**Attacked.** A tester reran the test, and failed the other `stat` calls on an output's way. Three faults remain, none of them caused by the fix:
[a nested output is admitted](programs-failed-stat-admits-a-nested-output.md), [a good one is refused](programs-failed-mount-refuses-an-output.md) if the allowed
folder fails too, and [a finished job is listed as failed](programs-failed-stat-fails-a-finished-job.md).
