# A job whose output is in place is listed as failed, if its coordinator dies and a `stat` then fails

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](programs-failed-stat-refuses-an-output.md)
- **Tests:** `tests/faults/test_failed_stats.py::test_a_job_whose_output_is_in_place_is_finished_though_stats_fail`

**How it showed.** A coordinator was killed after it had renamed the output, and before it had recorded the job's end. `statx` gave its
successor `EIO` for `_SUCCESS`. From then on `/v1/jobs` said `failed`, although the output was whole and the job's last event was `final`.

**Cause.** `Output::rename_into_place` looks for the marker with `exists`, which takes any error to mean that there is none. The clean-up
records that outcome for good.

**Fix.** The error is passed on, so the publication is tried again.

**Cost.** None.

**Attacked.** A tester ran the test and read the change, and found nothing. `is_in_place` still takes an error for no marker, which by reading only
shows the job as running for longer.
