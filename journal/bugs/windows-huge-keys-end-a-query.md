# A few records with huge keys end another user's continuous query

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/streams/test_failed_windows.py::test_records_with_huge_keys_do_not_end_a_query`

**How it showed.** Five records with a key of 15 MB failed a continuous `GROUP BY` for good, on a node of 256 MiB.

**Cause.** A shortage that a check finds fails only one task or window of a continuous job. But one step took the heap a
quarter over the budget, and the allocator's alarm failed the whole job.

**Fix.** A continuous job's tasks do not raise that alarm, and fail at their next check.

**Cost.** The node may be over 1.25 times its budget for a moment, at each try, and windows wait until a try fits. A step
that goes on to 1.75 times the budget still ends the job, and restarts the node.

**Attacked.** By running the same five records through a distinct count, a top-k and two groupings: each went on
publishing, and only windows of that time had errors. A continuous program [failed for
good](windows-large-group-ends-a-query.md), which is open.
