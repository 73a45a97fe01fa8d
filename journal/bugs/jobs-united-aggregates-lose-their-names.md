# A `UNION ALL` of large aggregates failed with "No field named", if a column had a subquery and the union was sorted or filtered

- **Status:** fixed
- **Class:** 5
- **Reported as:** found by random queries, while mending [unlike aggregates](jobs-union-of-unlike-branches.md)
- **Found by:** the fuzzer, run by the developer who fixed [another bug](jobs-union-of-unlike-branches.md)
- **Tests:** `tests/sql/test_union_scans.py::test_a_union_of_aggregates_may_be_sorted_by_a_column_beside_a_subquery`

**How it showed.** Two branches that each select `count(*) - (SELECT count(*) FROM small)`, under an `ORDER BY`, gave an error.

**Cause.** The rewrite as one aggregate put the union's names only in its projection's schema. That is derived again from the
expressions when a subquery is replaced by its value.

**Fix.** Each column is an alias.

**Cost.** None.

**Attacked.** By reading, and with unions under `ORDER BY`, `LIMIT` and `BY NAME`, and a subquery in `HAVING`. All gave the right columns and rows.
