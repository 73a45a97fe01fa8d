# `trunc` of a float to negative digits is wrong: `trunc(1e11, -11)` is 0

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-functions-in-narrow-types.md)
- **Tests:** `tests/sql/test_values.py::test_a_float_is_truncated_to_negative_digits`

**How it showed.** `trunc(123456.7::DOUBLE, -5)` is 99999.99999999999, `trunc(3000::FLOAT, -3)` is 2999.9998, `trunc(1e11::DOUBLE, -11)` is 0, and
`trunc(1.5::FLOAT, -39)` is 1.5. DuckDB gives 100000, 3000, 1e11 and 0. 5510eb55 gives the same as now, but NaN for the last. Integers, decimals and `round` were right.

**Cause.** By its results, DataFusion multiplies by a negative power of ten, which no float holds exactly, and does so in single precision for a `FLOAT`.

**Fix.** `trunc` shares our own `round` (`to_digits` in `language/functions.rs`), which divides by the positive power, in doubles. That
replaces the rewrite that caught its overflows. The power now comes from `powf`, since repeated multiplication drifts above 1e22.

**Cost.** `trunc(0.7::FLOAT, 1)` is now 0.6, as in DuckDB, since that float is just below 0.7. The speed was not measured.

**Attacked.** By running, against DuckDB: 320 doubles and floats at 26 digits, to the bit; NULLs, types, column names, constants, keys of groups,
joins and windows; the PostgreSQL port with parameters; a continuous query; and intervals of eleven aggregates from rows and from blocks. Two of the test's
three cases fail before the fix. One thing broke: [the greatest double was cut to 0](sql-greatest-double-cut-to-zero.md). Below -308 digits
`trunc` gives 0, as `round` does, where DuckDB returns the value.
