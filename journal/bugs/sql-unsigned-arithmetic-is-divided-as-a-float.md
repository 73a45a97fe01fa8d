# `//` keeps a fraction after arithmetic on a `UBIGINT` or on a list's length

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** comparing `//` with DuckDB's over each pair of numeric types
- **Tests:** `tests/sql/test_values.py::test_arithmetic_on_integers_is_divided_as_an_integer`

**How it showed.** `(u + 1) // 2` of the `UBIGINT` 2 was 1.5, where DuckDB gives 1. So was `(array_length(l) + 1) // 2` of two items.
The tester of SQL and files found the same of `coalesce(u, 0) // 7` and `(n::HUGEINT % 5) // 2`.

**Cause.** DataFusion takes a `DECIMAL` for arithmetic on a signed integer and a `UBIGINT`, and `//` divides decimals as floats. A list's
length is a `UBIGINT` until coercion, and `//` of decimals was chosen before that.

**Fix.** Such arithmetic, and such alternatives of a `CASE` or `coalesce`, are on `HUGEINT`s (`keep_whole` in `language/common_type.rs`),
and every `//` is chosen after its operands are coerced (`language/division.rs`). [`list_sum`](sql-rare-values-differ.md) was mended later.

**Cost.** Such a result is a `DECIMAL(38,0)`, where it had fewer digits. `//` now divides `trunc` of an integer as an integer, as DuckDB does.

**Attacked.** A tester compared about 65 expressions over each of a `UBIGINT`, a `HUGEINT` and a list's length with DuckDB and the
build before the fix. None got worse, and their sums still get intervals. The median of such arithmetic [is
cut](sql-median-of-a-hugeint-is-cut.md), as it was before.
