# A distinct count over a cross join can take a node to 1.5 times its `--memory`

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the third auditor
- **Tests:** `tests/faults/test_costly_steps.py::test_a_distinct_count_over_a_cross_join_stays_within_a_quarter_over_the_budget`

**How it showed.** In [the third audit](../audit/runs.md), 5 of 67 processes reached 1.27 to 1.52 times their budget, where
1.25 is promised. None died. One node alone passes 1.25 within two seconds, with no fault, and so does 96875c7.

**Cause.** The heap itself passed the budget, and not only the resident size, as had been guessed. A join made a chunk of
millions of rows, and grouping them is one step that takes six times the rows' size, where twice was reserved. One group's
values, which are never split into pages, were also copied up to four times to be merged or spilled.

**Fix.** Those steps reserve what they will take, if that is over 16 MiB, and free each copy as soon as they can.

**Cost.** A query that used to get through by passing the budget now fails as out of memory.

**Attacked.** Fourteen large groupings, distinct counts and medians, some over joins, ran on nodes of 128 to 512 MiB with
and without the fix. Each that finished without it still does, with the same answer, and one more now finishes.
