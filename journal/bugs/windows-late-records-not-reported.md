# A reader of windows is not told that records were left out as late

- **Status:** fixed
- **Class:** 5
- **Reported as:** windows 3
- **Found by:** the author of the `windows` report on `96875c7`
- **Tests:** `tests/streams/test_watermarks.py::test_a_window_says_how_many_records_came_late`, `tests/streams/test_watermarks.py::test_late_records_are_reported_once_across_a_restart_and_windows_that_are_left_out`

**How it showed.** Seven late records under a running query left no trace in its windows.

**Cause.** `late_records` was never built.

**Fix.** Each window reports the late records that the partitions counted between the end of the last published window
and its own, by their watermarks. The counts are read from the stored decisions, so a new coordinator gets the same
ones. The command shows them, and Python has `Window.late_records`.

**Cost.** One more field in the event. A new coordinator reads the last published window once.

**Attacked.** By running: 29 late records on three partitions, while one of two nodes was killed. The windows of `TUMBLE`, of `HOP`, of a filter that
left most out and of a query whose windows all failed each reported 29 in all, both live and with `--since start`.
