# While a `stat` fails, a job may write its output inside another job's finished one

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](programs-failed-stat-refuses-an-output.md)
- **Tests:** `tests/faults/test_failed_stats.py::test_no_output_is_put_inside_a_finished_one_while_stats_fail`

**How it showed.** While `statx` gave `EIO` for `monday/_SUCCESS`, a job with the output `monday/late` was admitted, and wrote it (P27).
So the first job's folder held the second one's rows too.

**Cause.** `AllowedOutputs::admit` looks for the marker with `is_file`, which takes any error to mean that there is none.

**Fix.** Such an error while looking for a marker is a temporary failure.

**Cost.** None.

**Attacked.** A tester ran the test and read the change, and found nothing else. By reading, only `EIO`, a stale handle and a timeout count as
temporary, so any other error still passes for no marker.
