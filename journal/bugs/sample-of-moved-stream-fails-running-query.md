# A running query of a sampled stream fails once its stopped cluster is moved

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester of the operator's tools
- **Tests:** `tests/faults/test_moved_cluster.py`

**How it showed.** A cluster was stopped during a query, moved, and started. The query failed with "the segments of a table's sample
do not belong together".

**Cause.** A segment holds a digest of how its table is read, and that includes the folder's full path. A stream's table follows the
store to its new path, so the segments that the job had pinned were refused.

**Fix.** The digest is not compared for a stream's table, whose files are always read in one way. Its segments are still matched to its
files by name, size and time.

**Cost.** None. A segment's own files are still looked for at the old path, so their rows are drawn from the table again until the
sample has been rebuilt.

**Attacked.** A tester read part of the change and reran its test. Nothing was found.
