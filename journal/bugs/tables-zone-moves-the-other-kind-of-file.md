# A query's zone moves the times of Parquet files that are not of their column's kind

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_mixed_zones.py::test_a_zone_reads_no_time_of_the_other_kind`

**How it showed.** In New York, an instant's hour was 2 for 21 if the first file had local times, which `6bb287f8` got right. If the first had
instants, a local 10:00 was still 05:00. Both answers came with a warning.

**Cause.** [The earlier fix](tables-zoned-file-moves-the-others.md) gave the column one kind, and took the other kind's numbers for it.

**Fix.** A query in any zone but UTC is refused if it would read that column from such a file (`sql/src/mixed_zones.rs`).

**Cost.** Such a table needs `--schema` for those queries. An index of an earlier format learns of the mixture only when the files next change,
or the table is added again.
