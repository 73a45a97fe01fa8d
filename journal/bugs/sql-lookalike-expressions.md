# A sort key or an `unnest` is taken for another expression that differs only in casts or brackets

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-sort-subquery-taken-for-a-column.md)
- **Tests:** `tests/sql/test_lookalikes.py::test_a_sort_key_is_not_taken_for_a_group_s_key_that_looks_like_it`, `tests/sql/test_lookalikes.py::test_lists_that_look_alike_are_each_unnested`

**How it showed.** `SELECT m::VARCHAR, count(*) FROM t GROUP BY 1, m ORDER BY m` was sorted as text. `unnest([d::INT]), unnest([d])` gave the
integers twice.

**Cause.** DataFusion leaves casts and brackets out of an expression's name, and matches both of these by name.

**Fix.** Such a sort key becomes a hidden column of the `SELECT` (`language/shadowing.rs`), and such a list is given a number
(`language/lookalikes.rs`). In about 50 other pairings, of keys, aggregates, windows, `HAVING` and outer filters, the answer was right
or the query was refused.

**Cost.** None.

**Attacked.** By running 12 queries against DuckDB and the build before: `GROUP BY ALL`, `ROLLUP`, `DISTINCT`, limits, and lists of two tables'
columns of one name. None was wrong or newly refused.
