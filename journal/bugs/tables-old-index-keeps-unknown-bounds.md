# A table that was added before the upgrade still believes the Parquet bounds of an unknown writer

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** the author of [the fix for new indexes](tables-unknown-writers-bounds-are-believed.md)
- **Tests:** none yet

**How it showed.** By reading. It lasts until the file changes, or the table is added again with `--reset`.

**Cause.** An index does not record its files' writers, and a refresh reuses the statistics of unchanged files.

**Tried.** Raising `STATISTICS_RULES` has every footer read again. But that also splits row groups by today's rule: a table of `a54b7bf1` in S3
went from 61 blocks to 8, so its lists of ids no longer served, and the test of that upgrade failed. The rebuild must keep the old blocks.
