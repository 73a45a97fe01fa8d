# From over 1,024 blocks, a key of time that is NULL for a few times can still get an interval of no width that is far off

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](estimates-rows-outside-their-time-stratum.md)
- **Tests:** `tests/sql/test_time_strata.py::test_a_key_that_is_null_only_in_the_last_block_is_not_taken_for_exact`

**How it showed.** A tenth of `delivered` was NULL, and the cut-off of `CASE WHEN delivered < ... THEN 'done' END` lay in the last of 3,174 blocks.
The job stopped at 37,521 ± 0 for 651,850. Two seeds of 20 stopped so, and 12 of 14 showed a far-off interval if left to run. The build before the fix does the same.

**Cause.** Whether some time shares NULL's key is asked only of the 1,024 blocks that are searched. Every block is then placed, so
the NULL key gets a stratum of one block.

**Fix.** The strata are dropped if a key of time is NULL at any probe by which a block is placed.

**Cost.** None.

**Attacked.** A tester reran the test, and ran six keys with five seeds over 3,174 blocks, with NULL keys in the first, a middle and the last block. Of
each key's intervals 97% or more held, and none that missed was without width.
