# A table that was added before the upgrade still believes the Parquet bounds of an unknown writer

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** the author of [the fix for new indexes](tables-unknown-writers-bounds-are-believed.md)
- **Tests:** `crates/storage/src/tables/tests/refreshing.rs::an_index_that_believed_unknown_writers_gets_new_bounds_and_keeps_its_blocks`

**How it showed.** By reading. It lasts until the file changes, or the table is added again with `--reset`.

**Cause.** An index does not record its files' writers, and a refresh reuses the statistics of unchanged files.

**Tried.** Raising `STATISTICS_RULES` alone also split row groups by today's rule: a table of `a54b7bf1` in S3 went from 61 blocks to 8, so its lists of ids no longer served.

**Fix.** It is raised, and the rebuild splits each unchanged file where the old index did, and keeps the blocks' numbers.

**Cost.** After the upgrade, the first query of each Parquet table waits until its footers have been read again. The table then has a new version, so a continuous
query that joins it says that it has changed, though its rows have not.
