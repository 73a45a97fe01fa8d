# A query is refused as ambiguous if a subquery with no alias shares a column's name with a table

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_subqueries.py::test_subquery_without_an_alias_may_share_a_column_s_name`

**How it showed.** `SELECT * FROM (SELECT k FROM a UNION ALL SELECT k FROM b) WHERE k IN (SELECT k FROM c)` got "Ambiguous
reference", as in 96875c7. So did a join of such a subquery with `USING`.

**Cause.** The subquery's computed columns have no qualifier, and DataFusion allows no such column beside a qualified one of
the same name.

**Fix.** After that error, each subquery in a `FROM` is given an alias, and the query is planned once more.

**Cost.** Such a query was planned twice, until [the binder found the clash](../441-binding-once.md).

**Attacked.** 33 queries against DuckDB and 96875c7. Ambiguous names stay refused, correlated ones keep their meaning, and
a table that is named `"SUBQUERY0"` does no harm. No answer was wrong. Two forms [were mended later](sql-using-beside-subquery-without-alias.md):
 `SELECT id, y FROM (SELECT id + 1 AS id FROM t) JOIN u USING (id) WHERE id > 5`, and such a join in
parentheses that is joined again with `USING`.
