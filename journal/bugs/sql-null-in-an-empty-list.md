# `NULL = ANY` of an empty list is NULL

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the author of the PostgreSQL port's array constants, while trying them
- **Tests:** `tests/sql/test_sql_files.py::test_each_sqllogictest_record_passes`

**How it showed.** `x = ANY(items)` was NULL where `x` was NULL and the column `items` was empty. DuckDB and PostgreSQL give false. So a `NOT` of it would lose those rows.

**Cause.** DataFusion plans it as `array_has`, which is NULL for a NULL value whatever the list is.

**Fix.** The expansion also demands that the list has items. Stored queries of the first edition keep their meaning.
