# A correlated subquery in a join's `ON` reads the wrong table, or is refused

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-correlated-names.md)
- **Tests:** `tests/sql/test_subqueries.py::test_correlated_subquery_in_a_join_s_condition`

**How it showed.** A second reader's `t u LEFT JOIN u a ON a.k = 1 AND EXISTS (SELECT 1 FROM zeros z WHERE z.id = u.id -
3)` matched no row, where six match. Most other such subqueries failed with "No field named", among them some that
96875c7 answered.

**Cause.** DataFusion pushes such a condition to one side of the join without looking at the outer columns that it reads,
and only then turns it into a join.

**Fix.** It is moved first: into a filter above an inner join, or into a column of the side that it reads
(`language/correlation/places.rs`). One that reads both sides of an outer join is still refused, now by name.

**Cost.** None.

**Attacked.** By running 13 such conditions in inner, outer, semi and anti joins, with and without stages. None was wrong. Five were refused because
[a table had a column's name](sql-outer-table-named-like-a-column.md), which is mended.
