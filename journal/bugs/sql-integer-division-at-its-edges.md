# `//` of a fraction by zero is infinity where DuckDB fails, and `//` of a `HUGEINT` of over 35 digits fails needlessly

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/sql/test_values.py::test_integer_division_fails_just_when_it_must`

**How it showed.** In [an attack on another fix](sql-subquery-reads-a-widened-column.md). `1.5 // 0` is infinity, as `1.5 / 0` is in both
engines. Since that fix, so is `v // 0` over integers that a set operation widened to fractions, which used to fail.

**Cause.** By reading, `//` of fractions is planned as `/`. That of a `HUGEINT` is a division of decimals, which scales its dividend up first.

**Tried.** Nothing. It was found after the last change to SQL.

**Cost.** None.
