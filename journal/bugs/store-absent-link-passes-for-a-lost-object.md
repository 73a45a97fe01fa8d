# While a symbolic link to the shared folder is away, its objects pass for lost

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](store-failed-stat-passes-for-a-lost-object.md)
- **Tests:** `tests/faults/test_failed_stats.py::test_a_query_outlives_the_absence_of_a_link_to_the_store`

**How it showed.** `--store` named a symbolic link, which was removed for a while under a running node. A query failed with "the index
of table t is gone from the store", though it was there (P23). Queries worked again once the link was back. The build before that fix answers.

**Cause.** `LocalFileSystem` resolves its root once, but `keys_in_folder` walks the path as it was given, and takes a missing folder
for an empty one. `check_mounted` still finds the store's id through the resolved root, so the empty listing is believed.

**Fix.** The walk starts at the same resolved path as reads and writes do.

**Cost.** None.

**Attacked.** A tester ran the test, and took the link away for 35 s under a stream and a continuous query, and then killed the node. No record was
lost, and the continuous query went on. [A query of the stream's table failed](store-absent-link-fails-a-streams-query.md) meanwhile, as it does on
the build before.
