# A mean, a `lag` or a sum of means over groups has a narrow, wrong interval if the sample lacks a small group

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_what_estimates_overlook.py::test_a_window_function_allows_for_a_group_that_its_frame_lacks`, `tests/sql/test_what_estimates_overlook.py::test_a_window_functions_interval_allows_for_a_group_that_its_frame_lacks`

**How it showed.** Of four groups, one has two rows. `avg(count(*)) OVER ()` stopped at 662,555 ± 3,940 for 500,000, and a `lag` at 663,424 ± 6,829 for 2.

**Cause.** Replicates move only the groups that were seen. [The room for a missing group](estimates-weighted-groups-omit-the-unseen.md) covers what it adds
to a weighted sum, but not its place in a frame, or in the divisor of a mean.

**Tried.** Such an estimate is [no longer usable, and no job stops at it](../850-a-verdict-needs-a-bound.md). Its interval is still shown. Room for a missing group in every frame would leave no moving average a useful interval, so a fix must first show when none can be missing.
