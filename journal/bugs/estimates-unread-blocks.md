# Intervals from blocks were too narrow where a few unread blocks are unlike the rest

- **Status:** fixed
- **Class:** 2
- **Reported as:** samples 4, batch 4
- **Found by:** the authors of the `samples` and `batch` reports on `96875c7`
- **Tests:** `tests/sql/test_unseen_blocks.py::test_intervals_from_blocks_are_honest_when_only_some_files_are_sorted_by_the_key`, `tests/sql/test_unseen_blocks.py::test_intervals_hold_when_only_some_files_are_sorted_by_the_key`, `tests/sql/test_unseen_blocks.py::test_a_burst_between_the_blocks_that_were_read_does_not_leave_a_narrow_interval`, `tests/sql/test_unseen_blocks.py::test_until_error_does_not_stop_without_a_group_that_is_confined_to_a_burst`, `tests/sql/test_unseen_blocks.py::test_intervals_from_blocks_are_honest_on_a_tail_with_no_mean`, `tests/sql/test_unseen_blocks.py::test_a_group_with_one_odd_block_gets_no_narrow_interval`, `tests/sql/test_unseen_blocks.py::test_a_sum_and_a_rate_of_a_well_mixed_table_tighten_and_stop`

**How it showed.** With one file in eight sorted by the key, 45% of first intervals held. A burst in 1% of the blocks made
45% far off, and jobs stopped without a group that was confined to it.

**Cause.** The variance came only from the blocks that were read, with room for 0.4 of an average block.

**Fix.** The [same rule](estimates-unread-rows.md) as for rows: room for as many blocks as could all have been missed,
wholly in the group and at the bound. A job with groups does not stop until those blocks are under 0.1% of the table. A
burst that takes the groups in their usual shares would need less room, but one depot's upload does not.

**Cost.** Large for small groups. In the estimator's tests on 600 blocks, 20 groups were usable within 64 blocks, and now
are not within 450. On the reference data in 1,000 blocks, no query has a usable estimate from blocks any more. The endless
test table stops at 31% for 4 groups. Sums and means of unsampled text have no interval. With no groups, on 4,096 well-mixed
blocks and three seeds, a sum stops at 2% after 182 blocks (46 to 182 before), and a rate of 5% after 363 (46 to 182
before). Both stop at 5% within 256 blocks, as before.

**Attacked.** The tests of the guides, the notebook, the page, the benchmarks and samples' faults were run, in case one waited for an
interval that no longer comes. None did.
