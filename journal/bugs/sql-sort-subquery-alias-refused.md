# A subquery in `ORDER BY` is refused if it negates an alias, and `grouping()` of a subquery is refused

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-subqueries-refused.md)
- **Tests:** `tests/sql/test_subqueries.py::test_subquery_is_answered_through_an_alias`

**How it showed.** `SELECT id AS z FROM t ORDER BY (SELECT -z)` fails with "No field named z", though `u.id = z` works there. It
was answered before [such keys moved to the `SELECT` list](sql-subqueries-refused.md).

**Cause.** An alias is found by the place that the planner's error gives. `-`, `+` and `NOT` ask for their operand's type first,
and that error has no place, so `SELECT id AS z, -z` and `WHERE NOT alias` were refused too. A key that any rewrite changes keeps
its old name as an alias, and so no longer equalled the argument of `grouping()`. That included `-k` and `substr(s, 1, 1)`.

**Fix.** After such an error the query is planned once more, with each use of the name inside a call that reports its place
(`language/unknown_names.rs`). The arguments of `grouping()` are respelled as their keys just before DataFusion matches them.

**Cost.** One more attempt at planning for each such use of an alias.

**Attacked.** By its author: about 20 queries against DuckDB. A column still wins over an alias of the same name.
A second reader tried 8 more, with `HAVING` and grouping sets, and found nothing.
