# An upgrade ends a continuous query that sorts a subquery by a joined column, if that table's file has changed

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_replanned_queries.py::test_a_join_goes_on_without_its_tables_file`

**How it showed.** A query of `6bb287f8` had a window function above a subquery that was sorted by a column of a joined table,
which it did not select. That table's file was then replaced, as the guide allows. At the upgrade the query ended with "has
changed, so the table cannot be read as it was". It goes on without that `ORDER BY`, and after a restart of the old release.

**Cause.** The query's copy of the table has only the columns that the old plan read, and that plan had dropped the sort.
`keep_visible_sorts` now keeps it, in every edition, so `joined::reading_copy` goes back to the files.

**Fix.** Earlier editions keep [the release's rules of order](windows-upgrade-mixes-up-running-totals.md), and so read the same columns.
