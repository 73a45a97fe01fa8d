# A query fails if it joins or combines a column of nanoseconds with times before 1678 or after 2261

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/sql/test_text_times.py::test_nanoseconds_are_joined_with_a_column_that_has_a_far_date`

**How it showed.** A join, `IN`, `UNION` or `coalesce` of a column of nanoseconds with a `TIMESTAMP` that holds 9999-12-31 fails with
"converted value exceeds the representable i64 range". Parquet's nanoseconds always did, and [text's](tables-text-loses-nanoseconds.md) now do.

**Cause.** The common type is nanoseconds, and no 64-bit type holds both.

**Tried.** A comparison with a written time is mended. For two columns, microseconds as the common type would make different times equal.
`CAST(column AS TIMESTAMP)`, or `TIMESTAMP` in the table's `--schema`, chooses that.

**Cost.** None.
