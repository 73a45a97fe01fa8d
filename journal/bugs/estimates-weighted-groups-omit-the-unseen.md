# A weighted sum of groups stops at half its value, with a narrow interval

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_hostile_estimates.py::test_a_weighted_total_of_groups_leaves_room_for_a_group_that_was_not_sampled`

**How it showed.** It stopped at 12.00 million ± 0.03 for 24.0, since four heavy rows were not sampled.

**Cause.** Replicates move only the groups that were seen, and any factor made of keys was allowed. (By reading.)

**Tried.** Nothing yet.
