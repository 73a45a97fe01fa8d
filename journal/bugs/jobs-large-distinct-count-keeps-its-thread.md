# A large distinct count keeps its thread for seconds, so other jobs wait, and a refresh can take over 10 s

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the eighth auditor
- **Tests:** `tests/faults/test_long_merges.py::test_a_large_distinct_count_gives_up_its_thread`

**How it showed.** In [the eighth audit](../audit/runs.md), most late refreshes came while the hostile
`SELECT count(DISTINCT a.id * 7 + b.id * 1000003) FROM half a, trips b` ran, on nodes of one thread. Once, no job at all
ended for 5.4 s. With no fault, on one such node, another user's count of 600 rows waited for 3.2 and 4.9 s of the node's
processor time, with under half of its memory in use. Beside a `max` over the same join it waited for at most 0.6 s. The
guarantees say that a query gives up its thread after 250 ms, and this is not among their exceptions. No answer was wrong.

**Cause.** The count is grouped by its values, and the join makes twelve million rows of each block. `Grouper::finish` hashes
and sorts all of a chunk's rows, and from its reservation for the sort until its first state it never calls `budget::check`,
where a task is preempted. That step grows with the chunk. A small query needs the thread several times, and can wait for
one such step each time. A profile of the waits shows `aggregate/alignment.rs`, and the clearing of its fresh buffers' pages.

**Tried.** Yield points between the passes of `Grouper::finish` and `Alignment`, and after each 2^20 rows of the sort and of
the loop that numbers the groups. They cannot be plain checks: a check replaces the step's reservation with a second copy of
all that the task holds, which could fail a query that fits today. So they only paused. On a lightly optimised build, the
longest wait was then 2.8 s of processor time and most were under 1 s. Without them, on the optimised build, nearly every wait
that met a sort was of 2 to 8 s. What remained seemed to be the search for hash collisions, which had no yield point inside.

That change was left out, since it did not meet the test's limit.

**Mended in part.** While every thread is in a step that does not yield, a spare thread runs cheap queries that are opening, and overdue answers
(`node/src/scheduler/extra_threads.rs`). That covers any such step, not only this one.

**Cost.** One more chunk may be in memory, so a node of under 512 MiB has no such thread.

With that alone, the test still failed in some runs, with waits of 1.8 to 1.9 s.

**Fix.** A chunk of over a million rows is grouped half a million at a time, and those pages are merged one range of hashes at a time. The task yields between
the steps, so no pass needs a yield point inside it. The test is unchanged but for its mark.
