# A correlated subquery fails on an outer column whose type coercion has changed

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Tests:** `tests/sql/test_values.py::test_a_subquery_reads_an_outer_column_that_was_widened`

**How it showed.** An `EXISTS` that read a date `EXCEPT` a timestamp failed with "Can't compare arrays of different types", once
[that had the wider type](sql-set-operation-keeps-left-type.md). Over a `UNION` or a `coalesce` of a decimal and a float it had failed before.

**Cause.** A reference to an outer column holds a copy of the column's type, from before our coercion.

**Fix.** A node's subqueries are coerced after its inputs, and such a copy is first brought up to date (`with_outer_types` in
`language/correlation/references.rs`).

**Cost.** None.

**Attacked.** Only by its author, with about 150 queries against DuckDB: `EXISTS`, `IN`, `ANY`, `ALL`, scalar and `LATERAL` subqueries, in
`HAVING`, `ON` and `ORDER BY`, and under a name that an inner table hides. Nobody else has tried.
