# After a grouped subquery is joined and grouped again, a later `DISTINCT`, join, or key of `GROUP BY` or `ORDER BY` is dropped

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the fuzzer
- **Tests:** `tests/sql/test_subqueries.py::test_key_of_a_subquery_is_not_unique_after_a_join_and_more_keys`

**How it showed.** The fuzzer's nested queries found a `GROUP BY` that had lost a key. It needs no correlation: `...
FROM (SELECT k FROM u GROUP BY k) d JOIN t ... GROUP BY d.k, x ORDER BY d.k, x DESC` was not sorted by `x`.

**Cause.** DataFusion infers that the keys of a subquery determine every column of a later aggregate that has them among
its keys, even after a join has repeated them.

**Fix.** Its planner and the four rules that read functional dependencies are shown none (`language/dependencies.rs`).

**Cost.** A `DISTINCT`, a join or a key that a true dependency made needless is now run. Selecting a column that is
neither grouped nor aggregated is refused even if the keys determine it, as in DuckDB.

**Attacked.** `explain` of 81 queries over a large table, beside 96875c7's, some with a needless `DISTINCT`, key or
join: none lost its estimates.
