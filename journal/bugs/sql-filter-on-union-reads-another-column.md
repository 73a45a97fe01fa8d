# A filter on a `UNION ALL` of three branches may test another column than the one that a branch selects

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-nanoseconds-meet-far-dates.md)
- **Tests:** `tests/sql/test_subqueries.py::test_a_filter_on_a_union_of_three_reads_each_branch_s_own_column`

**How it showed.** `WHERE k > 1` kept rows with 1 and NULL from a branch that selects `b.k` of a join in which `a` has a `k` too.
If a branch's column was cast to the union's type, the filter saw it uncast, and failed or dropped rows. The fix for
[far dates](sql-nanoseconds-meet-far-dates.md) extended that from floats to dates.

**Cause.** A union's columns have no table, but its branches' columns kept theirs. DataFusion flattens nested unions on the assumption
that the names are equal. From reading its code, the filter's `k` then passed the projection of `b.k` unchanged.

**Fix.** Each branch's columns take the union's names (`language/common_type.rs`).

**Cost.** None.

**Attacked.** By its author only: about 80 unions and intersections against DuckDB, with repeated names and mixed types, the fuzzer, and TPC-DS.

The fuzzer now makes such queries, with `--unions`.
