# A weighted sum of groups stops at half its value, with a narrow interval

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_hostile_estimates.py::test_a_weighted_total_of_groups_leaves_room_for_a_group_that_was_not_sampled`, `tests/sql/test_missing_groups.py::test_a_weighted_value_has_room_for_a_missing_group`

**How it showed.** It stopped at 12.00 million ± 0.03 for 24.0, since four heavy rows were not sampled.

**Cause.** Replicates move only the groups that were seen, and any factor made of keys was allowed.

**Fix.** Interval arithmetic bounds what a missing group could add to each weighted sum, and the replicates move the sum by that. See
[entry 650](../650-room-for-what-estimates-lack.md).

**Cost.** Wider intervals for weighted sums, and none if a weight has no bound. A table that is joined below such a sum is read for its bounds.
