# Without a sample, an interval by two different time columns may lack room for an unread block

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** none yet

**How it showed.** By reading. It is what [the fix for loose blocks](estimates-hour-is-exact-too-soon.md) left.

**Cause.** A block is probed at the same fraction of both columns' bounds, so other pairs of their values are not placed. Only the finer column is tested for loose blocks. (By reading.)

**Tried.** Logs whose second time lags by up to 50 minutes, or has 12 blocks of backfill, gave no interval that was far off.
