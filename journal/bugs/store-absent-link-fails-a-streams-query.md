# While a symbolic link to the shared folder is away, a query of a stream's table fails

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](store-absent-link-passes-for-a-lost-object.md)
- **Tests:** `tests/faults/test_failed_stats.py::test_a_query_of_a_stream_outlives_the_absence_of_a_link_to_the_store`

**How it showed.** `--store` named a symbolic link, which was removed for a while under a running node. A query of a stream failed with "No such file
or directory" for a file that was there (P23). Nothing was lost, and queries worked again once the link was back. The build before the fix does the same.

**Cause.** `SharedStore::location_of` names a table's files through the link, whereas the store's own reads and writes use the resolved path.

**Fix.** A stream's files are opened by the resolved path too. Each node gives a stream's index its folder as it loads it, so no node
uses a path that another resolved. Resolving in `location_of` itself was rejected: the indexes of samples and of tables of windows keep their
paths, and a link may lead elsewhere on each machine. So those two are still read through the link. By the code, a sample is then drawn again, and a
query of a table of windows fails until the link is back, for the same cause as [after a move](windows-move-fails-running-query.md).

A missing local file that Firstlight wrote also has its own message again. It had come to advise `table add` and `--follow-removals`,
which no stream has.

**Cost.** Receipts and errors name a stream's files by the resolved path.
