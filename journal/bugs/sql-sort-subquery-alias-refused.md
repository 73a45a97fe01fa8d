# A subquery in `ORDER BY` is refused if it negates an alias, and `grouping()` of a subquery is refused

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/sql/test_subqueries.py::test_subquery_is_answered_through_an_alias`

**How it showed.** `SELECT id AS z FROM t ORDER BY (SELECT -z)` fails with "No field named z", though `u.id = z` works there. It
was answered before [such keys moved to the `SELECT` list](sql-subqueries-refused.md).

**Cause.** Not confirmed. The alias is found by the place that the planner's error gives, and a minus sign seems to change that
place. The argument of `grouping()` has another name than the key once its subquery has become a column.

**Tried.** Nothing yet. Writing the alias's definition avoids the first.

**Cost.** None.
