# From blocks, a key of time that is true of NULL or of a short span gets narrow intervals that are far off

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL and files
- **Tests:** `tests/sql/test_time_strata.py`

**How it showed.** A tenth of `delivered` was NULL, and `CASE WHEN delivered < ... THEN 'done' ELSE 'open' END` stopped at 280,381 ± 0 for
321,232. `minute(scanned) = 30` stopped at 2,287 for 49,971.

**Cause.** A block was placed in a stratum by the key's value at its least, middle and greatest time, and a group was then taken to have no
rows elsewhere. That misses NULLs, and spans that fall between the three.

**Fix.** An expression of time makes no strata if NULL passes its filter or shares a key with some time, or if up to 1,024 blocks, probed at 16
points each, show a change that the three hide. So a span that is both very short and very rare can still be missed.

**Cost.** Such queries get the wider intervals of an unstratified scan, even if the column has no NULL. Each expression of time is evaluated
up to 16,384 times more, or twice that on a large table. That time was not measured.
