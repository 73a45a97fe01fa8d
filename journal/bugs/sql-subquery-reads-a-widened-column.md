# A correlated subquery fails on an outer column whose type coercion has changed

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-set-operation-keeps-left-type.md)
- **Tests:** `tests/sql/test_values.py::test_a_subquery_reads_an_outer_column_that_was_widened`

**How it showed.** An `EXISTS` that read a date `EXCEPT` a timestamp failed with "Can't compare arrays of different types", once
[that had the wider type](sql-set-operation-keeps-left-type.md). Over a `UNION` or a `coalesce` of a decimal and a float it had failed before.

**Cause.** A reference to an outer column holds a copy of the column's type, from before our coercion.

**Fix.** A node's subqueries are coerced after its inputs, and such a copy is first brought up to date (`with_outer_types` in
`language/correlation/references.rs`).

**Cost.** None.

**Attacked.** By its author, with about 150 queries against DuckDB: `EXISTS`, `IN`, `ANY`, `ALL`, scalar and `LATERAL` subqueries, in
`HAVING`, `ON` and `ORDER BY`, and under a name that an inner table hides.

A second attacker ran 134 queries against DuckDB: four kinds of widened column, read up to three levels down, under names that inner
tables hide, and through `LATERAL`; and `//` and `/` on decimals. No subquery read the wrong column. These differ from DuckDB:

- `v // 2` still divides integers if `v` is an integer `EXCEPT` a `DECIMAL(9, 0)`, and so does `v // 2::HUGEINT` if a fraction widened `v`.
  Both are cousins of [a bug that was fixed later](sql-set-operation-is-not-always-widened.md), and were so before.
- `1.5 // 0` is infinity, where DuckDB fails, as it was before. So now is `v // 0` over integers that a fraction widened, which used to fail.
- `epoch(v - DATE '2020-01-01')` is refused if `v` is a date `EXCEPT` a timestamp, in a subquery or not, as it was before.
- `//` of a `HUGEINT` of 36 or 37 digits by 7 fails with an overflow, as it did before.
