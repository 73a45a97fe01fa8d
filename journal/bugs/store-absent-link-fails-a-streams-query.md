# While a symbolic link to the shared folder is away, a query of a stream's table fails

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](store-absent-link-passes-for-a-lost-object.md)
- **Tests:** `tests/faults/test_failed_stats.py::test_a_query_of_a_stream_outlives_the_absence_of_a_link_to_the_store`

**How it showed.** `--store` named a symbolic link, which was removed for a while under a running node. A query of a stream failed with "No such file
or directory" for a file that was there (P23). Nothing was lost, and queries worked again once the link was back. The build before the fix does the same.

**Cause.** `SharedStore::location_of` names a table's files through the link, whereas the store's own reads and writes use the resolved path.
