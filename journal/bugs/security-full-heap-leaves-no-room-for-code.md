# Cross joins that fill the heap take a node of 512 MiB to 2 GiB past 1.25 times its `--memory`

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** [the twenty-first auditor](../audit/runs.md#21-the-build-of-0c887f08-on-free-cores)
- **Tests:** `tests/faults/test_costly_steps.py::test_cross_joins_that_fill_the_heap_together_stay_within_a_quarter_over_the_budget`

**How it showed.** A node of 768 MiB reached 1.31 times that during a distinct count over a cross join, beside other jobs and a partition.

**Cause.** The audit's own moment was not reproduced: nine tries of that query beside others, most with a frozen node, reached 1.11. But in them the resident size was steadily the heap,
plus about 90 MiB of the allocator's slack, plus 118 MiB of code. The heap may rightly fill the budget, which makes 1.27. Only nodes of under 512 MiB released their code.

A second cause was found by reading. The merges that send a parcel ran under no account, so their reservations did nothing, and one large group could take any memory there.
Eight medians over cross joins took the release to 1.27 times 512 MiB.

**Fix.** A node of up to 2 GiB releases its code while it is over nine eighths of its budget. Each page that is merged for a send is made under the job's account. The test's distinct counts
went from 1.20 to 1.14, and its medians from over 1.25 to 1.17, in one run each. The two changes were not measured apart.

That was not enough for the medians, which failed the test's second run: the heap itself reached 590 to 630 MiB. Merging a group's counted values takes four copies of them, and two were
reserved. Meanwhile the largest tasks were preempted, and so could not give way, while those of under 32 MiB grew on. That merge now reserves what it takes, and once the heap is a 32nd over the
budget, a task of a 64th gives way too. Two runs of 22 s then peaked at 1.10 and 1.14.

**Tried.** Spilling runs whatever had filled the heap. Both runs of 22 s reached 1.30, since no run was left in memory. It was undone.

**Cost.** Page faults while a node is that far over. A send can now wait for memory, or fail its job for want of it, as a map does.
