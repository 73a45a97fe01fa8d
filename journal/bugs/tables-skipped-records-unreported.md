# Records that are skipped in a joined or united table are not reported

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 8
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_file_values.py::test_records_skipped_in_the_smaller_table_are_reported`

**How it showed.** One bad line in `depots` took a third of a join's rows, and the answer had no `skipped_records`.

**Cause.** Only chunks carried the count. Tables that are read whole, by every node or in stages, dropped it.

**Fix.** The coordinator counts the bad records in the needed blocks of those tables, once each
(`sql/src/bad_records.rs`). A table remembers the count of each block that it has read.

**Cost.** If such a table allows bad records, the coordinator parses those of its blocks that it has not read yet before
the exact answer, on one thread. An estimate waits for at most 64 MiB of that, and otherwise reports the blocks already
known.

**Attacked.** Nine queries over two tables with 14 and 1 bad records, with and without samples: joins, a self-join,
subqueries, `UNION ALL`, `EXCEPT`, a CTE and a `LIMIT`. Each count was right.
