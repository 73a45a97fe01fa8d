# A continuous query ends for good when a table that it joins to is refreshed

- **Status:** fixed
- **Class:** 1
- **Reported as:** windows 2, tables 2
- **Found by:** the authors of the `windows` and `tables` reports on `96875c7`
- **Tests:** `tests/streams/test_joined_tables.py::test_a_join_outlives_a_restart_after_its_table_has_changed`, `tests/streams/test_joined_tables.py::test_a_continuous_query_outlives_a_restart_after_its_joined_table_was_refreshed`, `tests/streams/test_joined_tables.py::test_a_table_may_be_deleted_as_soon_as_the_submit_is_answered_and_its_copy_goes_with_the_job`

**How it showed.** After a joined file was overwritten, or only had its mode changed, the next node to load the query
failed it.

**Cause.** The plan pinned the table's index, and not its rows.

**Fix.** Before a submit is answered, the blocks and columns that the query reads are copied to the shared store, below
`joined/`, and nodes read that copy. It is collected with the job. Once a query has published a window, a node that
cannot load it tries again, unless the stream has been dropped.

**Cost.** A continuous query's submit waits for the copy, which takes room in the shared store.

**Attacked.** By running: about 25 queries joined Parquet, CSV, gzipped CSV, JSON lines and partitioned folders, in joins and subqueries, some with
pruned blocks or one table twice. The files were deleted and both nodes restarted before the first record. Every published window equalled DuckDB's.
