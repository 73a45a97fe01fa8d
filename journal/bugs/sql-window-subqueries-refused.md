# A continuous query is refused if a correlated subquery has a `HAVING` on its total, or a further subquery in its value or its correlation

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-correlated-forms.md)
- **Tests:** `tests/streams/test_window_subqueries.py::test_other_correlated_subquery_reads_the_windows_once`

**How it showed.** A second reader compared what 96875c7 and this build accept over `TUMBLE`. Eleven forms had become "A
query can read its windows only once". Such a query that was running would have failed at the upgrade.

**Cause.** These forms are unnested with a second read of the outer table (`language/correlation/domain.rs`).

**Fix.** None of them needs that read any longer. A total that is correlated by equalities is grouped by them, and what
the subquery does above it, such as a `HAVING`, becomes an expression of the outer query (`language/correlation/totals.rs`).
That serves values, `EXISTS`, `IN`, `ANY`, `ALL` and `LATERAL`. An uncorrelated scalar subquery counts as a constant. A
correlation is lifted through projections, and a date may equal a timestamp.

**Cost.** Beside windows, each use of an aggregate of such a subquery is a join of its own.

**Attacked.** About 150 batch queries and 24 continuous ones, against DuckDB: empty groups, `HAVING`, `CASE`, guarded divisions,
`NOT IN` and `LATERAL`. No answer was wrong. A total was refused if the outer query had a column of its name, as when both
have a `count(*)`; it now gets a name of its own.
