# One group that outgrows a merge ends a continuous job

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](windows-huge-keys-end-a-query.md)
- **Tests:** `tests/streams/test_failed_windows.py::test_a_group_that_outgrows_a_merge_fails_only_its_window`

**How it showed.** On a node of 256 MiB, two records of 15 MB in one window failed a continuous `max`, and a continuous
program, for good, with "One group's values take over 13 MiB".

**Cause.** The merge of runs checks a group's size after the program has combined it, outside the code that turns a
failure into a window's error. It also added up the group's rows in all panes, which is [mended](windows-backlog-outgrows-memory.md).

**Tried.** The merge handed such a group to the job's program, and a continuous one failed just the panes that were over
the limit. The job then no longer failed, but in most runs on busy cores it gave no windows for over a minute, perhaps
because the merge lacked memory at each try. A silent stall is worse than an error, so that was undone.

**Cost.** None.

**Attacked.** The test's case was run 24 times on overloaded cores, with the query submitted before, amid and after the
records. The job failed with that message each time. The test takes 6 s, or 16 s on a busy core.
