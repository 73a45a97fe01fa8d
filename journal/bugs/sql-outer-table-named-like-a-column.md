# A subquery cannot read an outer table that has the name of one of its own columns

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-subquery-in-join-condition.md)
- **Tests:** `tests/sql/test_lookalikes.py::test_an_outer_table_may_have_the_name_of_a_subquery_s_column`

**How it showed.** `SELECT (SELECT count(*) FROM scans WHERE depot = depot.name) FROM depot` failed with "Cannot access field".

**Cause.** DataFusion tries `depot.name` as a field of the subquery's column before it looks at the outer tables.

**Fix.** A query that failed so was planned again, with its tables under other names. Now the binder [writes both meanings](../540-the-last-retry.md).

**Cost.** None.

**Attacked.** By running it under `ORDER BY`, `GROUP BY` and `USING`, which were right. By reading, only a query that had already failed is planned again.
