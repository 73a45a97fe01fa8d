# A query fails if a `UNION` or `coalesce` combines a column of nanoseconds with times before 1678 or after 2261

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](tables-text-loses-nanoseconds.md)
- **Tests:** `tests/sql/test_text_times.py::test_nanoseconds_are_combined_with_a_far_date`, `tests/sql/test_text_times.py::test_nanoseconds_are_joined_with_a_column_that_has_a_far_date`, `tests/sql/test_conversions.py::test_a_far_date_is_united_and_matched_with_timestamps`

**How it showed.** A join, `IN`, `UNION` or `coalesce` of a column of nanoseconds with a `TIMESTAMP` that holds 9999-12-31 failed with
"converted value exceeds the representable i64 range". Parquet's nanoseconds always did, and [text's](tables-text-loses-nanoseconds.md) now did.

**Cause.** The common type is nanoseconds, and no 64-bit type holds both.

**Tried.** Comparisons, joins, `IN`, `INTERSECT` and `EXCEPT` are mended: they compare counts of nanoseconds in 128 bits
(`language/nanoseconds.rs`). So is a far `DATE` that meets a plain `TIMESTAMP` in a `UNION`, a join or `IN`, for which DataFusion chose
nanoseconds too. What remains is one result that must hold both, as in `UNION`, `coalesce`, `nullif` and `CASE`. Microseconds would make
different times equal, and DuckDB fails on the first two as well. `CAST(column AS TIMESTAMP)`, or `TIMESTAMP` in the table's
`--schema`, chooses microseconds.

**Cost.** No block is skipped by a comparison of a column of nanoseconds with a coarser column or subquery, or with a far date. That was not measured.
The first fix also stopped `time < now()` from skipping blocks, since `now()` has nanoseconds. A constant is now left alone.

**Attacked.** 58 conditions on times of three types, for the blocks that they skip, beside the build before the fix. `now()` that came
through a subquery's column still skipped none, and a `DATE` of 9999-12-31 could not be compared with it. `now()` is now planned in
microseconds, which mends both (`tests/sql/test_conversions.py::test_a_far_date_is_compared_with_now`). Beside a column of nanoseconds,
a constant that comes through a subquery's column still skips no block. The new casts in unions exposed
[a wrong answer](sql-filter-on-union-reads-another-column.md), which is mended.
