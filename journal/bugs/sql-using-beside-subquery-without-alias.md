# A `USING` column of a subquery that has no alias is refused as ambiguous in `WHERE`

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-subquery-without-alias.md)
- **Tests:** `tests/sql/test_subqueries.py::test_using_column_of_a_subquery_without_an_alias_can_be_filtered`

**How it showed.** `SELECT id, y FROM (SELECT id + 1 AS id FROM t) JOIN u USING (id) WHERE id > 5` is refused, as in 96875c7.
It is answered if the subquery has an alias.

**Cause.** A merged column is spelled out with the name of the left table, and this one had none.

**Fix.** Each subquery in a `FROM` that merges columns is given an alias first. That also mends the outer joins with such a
subquery, which were refused.

**Cost.** None.

**Attacked.** By its author, against DuckDB: full, natural, nested and correlated joins.
A second reader tried 8 more. None was wrong, but a chain of two full joins with `USING` is still refused.
