# A distinct count over a cross join can take a node to 1.5 times its `--memory`

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/faults/test_costly_steps.py::test_a_distinct_count_over_a_cross_join_stays_within_a_quarter_over_the_budget`

**How it showed.** In [the third audit](../audit/runs.md), 5 of 67 processes reached 1.27 to 1.52 times their budget, where
1.25 is promised. None died. One node alone passes 1.25 within two seconds, with no fault, and so does 96875c7.

**Cause.** Not traced. The job does not fail, so the excess is probably memory that the allocator has not yet given back.

**Tried.** Nothing yet. The plan is to compare the heap with the resident size while the test runs.

**Cost.** None yet.
