# A backlog of large chunks or wide records can still end a continuous query on small nodes

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** the developer of [the fix for backlogs](windows-backlog-outgrows-memory.md)
- **Tests:** `tests/streams/test_catching_up.py::test_a_distinct_count_of_small_windows_catches_up[wide_records]`

**How it showed.** On a node of 128 MiB, a distinct count over windows of 0.3 MB failed with "One group's values take over 8 MiB"
when its backlog had codes of 1,000 bytes, in chunks of 30 windows each.

**Cause.** A frontier counts records and not bytes, ends only between chunks, and needs every partition to pass a window's end. A chunk may have 16 MiB whatever
`--memory` is, and the state holds the windows of the last cut too. All the panes of a group are merged together. By reading, many
partitions or very wide rows can likewise take a node over its memory.

**Tried.** The fix for backlogs, which covers narrower records in smaller chunks. Lifting the limit on all of a group's panes was not tried, since
[a like change](windows-large-group-ends-a-query.md) turned the error into a stall. A cure must close one frontier's windows over
several cuts, and merge a group's panes apart.

**Cost.** None.
