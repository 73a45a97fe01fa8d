# A large id in a file that is not yet sampled is left out of estimates by ids

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_hostile_estimates.py::test_a_large_id_in_a_new_file_is_not_left_out_of_an_estimate_by_ids`, `tests/sql/test_missing_groups.py::test_a_window_by_an_id_does_not_stop_without_a_large_id_of_a_new_file`

**How it showed.** The job stopped at 9.02 million ± 0.07 for 9.9.

**Cause.** The census knows the largest key only of the files that it has seen.

**Fix.** While the sample lacks files, reducers count their largest keys, and withhold the estimate if one has over eight times the rows of the census's
largest. The census's ranges of text columns no longer bound what a key adds in that case.

**Cost.** A hash table's update for each inner group of each estimate, until the sample has caught up.
