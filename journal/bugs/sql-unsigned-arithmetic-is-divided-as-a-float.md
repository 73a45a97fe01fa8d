# `//` keeps a fraction after arithmetic on a `UBIGINT` or on a list's length

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** comparing `//` with DuckDB's over each pair of numeric types
- **Tests:** `tests/sql/test_values.py::test_arithmetic_on_integers_is_divided_as_an_integer`

**How it showed.** `(u + 1) // 2` of the `UBIGINT` 2 is 1.5, where DuckDB gives 1. So is `(array_length(l) + 1) // 2` of two items.
To cast the dividend to `BIGINT` avoids it.

**Cause.** DataFusion takes a `DECIMAL` for arithmetic on a signed integer and a `UBIGINT`, and `//` divides decimals as floats. A list's
length is a `UBIGINT` until coercion, and `//` of decimals is chosen before that.

**Tried.** A fix was written, but was not built or tested in time, and so is left out. It casts both operands of such arithmetic to
`HUGEINT` in `coerce` (`language/arithmetic.rs`), and makes every `//` a stand-in until its operands are coerced (`language/division.rs`).

**Cost.** None.
