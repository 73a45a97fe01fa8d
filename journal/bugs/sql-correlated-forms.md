# Some correlated subqueries lose a `HAVING`, a `DISTINCT` or the row of an empty total, or repeat outer rows

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 8
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_subqueries.py::test_other_correlated_subqueries`, `tests/sql/test_fuzz.py::test_nested_queries_agree_with_duckdb_from_any_node`

**How it showed.** `x > ALL (SELECT max(y) FROM u WHERE u.k = t.k)` was true where nothing matched, a scalar subquery's
`HAVING` was ignored, and a correlation through a cast repeated outer rows. An `EXISTS` over a grouped `LATERAL`
panicked.

**Cause.** DataFusion pulls a correlated condition up through operators that it does not commute with.

**Fix.** DataFusion now gets only the plain forms: a filter under a projection, or under one total that is correlated by
equalities with no lossy cast. Every other is unnested by pushing the distinct outer values down through it
(`language/correlation/domain.rs`), which replaces our rewrite of one special case.

**Cost.** Unless equalities give all the outer values, and also for a total with `HAVING` or in `LATERAL`, the outer
table is read a second time for its distinct values. A continuous query cannot read its windows twice, so it is refused
in those forms.

**Attacked.** About 200 queries by hand, whole and in stages on three nodes, against DuckDB and 96875c7. Four kinds of
query that 96875c7 answered had become errors: a subquery in `ON`, one that two aggregates share, and one grouped by a
date that equals a timestamp are mended; for continuous queries see sql-window-subqueries-refused.md. One wrong answer
was found, and is fixed: sql-outer-negative-zero.md.
`make fuzz ARGS=--nested` found no wrong answer: before these mends, seeds 910000 to 910059 gave 11,926 agreed and 74
refused; after them, seeds 930000 to 930011 gave 2,381 and 19.
Seeds 1000000 to 1000014 then gave 2,981 agreed and 19 refused. With [the refusals](sql-subqueries-refused.md) mended, seeds
1001000 to 1001024 gave 4,999 agreed and [one wrong](sql-lifted-conditions-swap.md). After its fix, the twenty seeds from each
of 1010000, 1011000 and so on to 1017000 gave 31,999 agreed and one refused. That one is not mended: query 74 of seed 1015016,
a `NOT IN` with a correlated total inside it, is left unplanned. Without `--nested`, seeds 1003000 to 1003019 gave 3,925
agreed, 25 refused, 50 unjudged and none wrong. [One later fix](sql-alias-wins-beside-a-subquery.md) was not fuzzed.
After it, TPC-H's 22 queries and TPC-DS's 99, at scale 0.1, equal DuckDB's in one stage and in many; 18 of the 99 have no rows.

On a37584c, the fifty seeds from each of 1200000, 1201000 and so on to 1209000 gave 100,000 queries, of which 90,000 were
`--nested`: 99,852 agreed, 54 were refused, 94 were unjudged, and none was wrong. Only `date_diff` of a literal has changed since.
