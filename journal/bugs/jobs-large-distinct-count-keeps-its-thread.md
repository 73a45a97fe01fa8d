# A large distinct count keeps its thread for seconds, so other jobs wait, and a refresh can take over 10 s

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/faults/test_long_merges.py::test_a_large_distinct_count_gives_up_its_thread`

**How it showed.** In [the eighth audit](../audit/runs.md), most late refreshes came while the hostile
`SELECT count(DISTINCT a.id * 7 + b.id * 1000003) FROM half a, trips b` ran, on nodes of one thread. Once, no job at all
ended for 5.4 s. With no fault, on one such node, another user's count of 600 rows waited for 3.2 and 4.9 s of the node's
processor time, with under half of its memory in use. Beside a `max` over the same join it waited for at most 0.6 s. The
guarantees say that a query gives up its thread after 250 ms, and this is not among their exceptions. No answer was wrong.

**Cause.** Partly inferred. One group's values are never split into pages, so sorting and merging them is one step, which
grows with the state. A profile of those waits shows `alignment::radix_sort` and the copies around it, on the compute thread
and on the shuffle thread. `aggregate/alignment.rs` never calls `budget::check`, where a task is preempted.

**Tried.** Nothing yet. The plan is to check between the passes over a large page, or to split one group's values by hash.

**Cost.** None.
