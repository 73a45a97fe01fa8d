# `//` of a fraction by zero is infinity where DuckDB fails, and `//` of a `HUGEINT` of over 35 digits fails needlessly

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-subquery-reads-a-widened-column.md)
- **Tests:** `tests/sql/test_values.py::test_integer_division_fails_just_when_it_must`

**How it showed.** In [an attack on another fix](sql-subquery-reads-a-widened-column.md). `1.5 // 0` was infinity, as `1.5 / 0` is in both
engines. Since that fix, so was `v // 0` over integers that a set operation widened to fractions, which used to fail.

**Cause.** `//` of fractions was planned as `/`. That of a `HUGEINT` was a division of decimals, which scales its dividend up first.

**Fix.** Each is now a function of our own that checks its divisor (`language/division.rs`). A `HUGEINT` is divided as a 128-bit integer.

**Cost.** A query that relied on that infinity now fails, and should use `/`.

**Attacked.** A tester compared `//` over ten kinds of number with DuckDB and the build before the fix, also with a zero divisor behind
`CASE`, `nullif`, `AND` and `OR`. It newly fails only where DuckDB does, and its sums still get intervals. A quotient of a `FLOAT` is
still computed in double precision, where DuckDB uses single.
