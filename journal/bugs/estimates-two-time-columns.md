# Without a sample, an interval by two different time columns may lack room for an unread block

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_what_estimates_overlook.py::test_keys_of_two_times_allow_for_rows_that_are_misdated_in_the_coarser`

**How it showed.** By reading. It is what [the fix for loose blocks](estimates-hour-is-exact-too-soon.md) left.

**Cause.** A block is probed at the same fraction of both columns' bounds, so other pairs of their values are not placed. Only the finer column is tested for loose blocks. (By reading.)

**Tried.** Logs whose second time lags by up to 50 minutes, or has 12 blocks of backfill, gave no interval that was far off.

**Fix.** A block that is loose in any column is loose, in every stratum that it reaches in the finest one.

**Still to do.** The fix compiles, and its tests have never been run. Close this entry once they pass.
Check first that the test fails without the fix.
