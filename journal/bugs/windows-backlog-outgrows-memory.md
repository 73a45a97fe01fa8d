# A continuous query that runs well live cannot catch up on a backlog

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** the tester of the core
- **Tests:** `tests/streams/test_catching_up.py::test_a_query_catches_up_within_its_memory`, `tests/streams/test_catching_up.py::test_a_distinct_count_of_small_windows_catches_up`

**How it showed.** Over 400 windows of under 2 MB each, submitted with `--since start`, nodes of 256 MiB took 757 MiB, and the
job failed with no window. A distinct count of 10,000 codes in each window failed with "One group's values take over 13 MiB",
with `--since` or after an outage. Both queries ran well live.

**Cause.** A target frontier took up to 4 million records whatever `--memory` was, and all the windows that it closes are in
memory at once. Also, the limit on a group's size added up its rows in all panes.

**Fix.** A frontier ends once it closes a window and has one record for each 4 KiB of the smallest node's memory. From 16
windows on, a record counts once for each hopping window that holds it. Empty windows count for nothing, so sparse history is
crossed as before. A frontier no longer takes a chunk of every partition just to learn its watermark. The limit on a group applies
to each pane, and all its panes together may take three times that.

**Cost.** Nodes of under 16 GiB catch up in more cuts. A frontier still ends only between chunks, which is
[open](windows-backlog-of-full-chunks.md).

**Attacked.** A tester reran its tests, and had nine tumbling and hopping queries catch up on uneven backlogs of 1, 4 and 7 partitions, on
nodes of 64 MiB of which one was killed. All 3,046 windows were right, and none was missing. The fix caused a bug: [a hopping query on small
nodes can fall behind for ever](windows-small-cuts-never-catch-up.md).
