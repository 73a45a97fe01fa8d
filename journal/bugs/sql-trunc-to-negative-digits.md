# `trunc` of a float to negative digits can be wrong: `trunc(1e11, -11)` is 0

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/sql/test_values.py::test_a_float_is_truncated_to_negative_digits`

**How it showed.** `trunc(123456.7::DOUBLE, -5)` is 99999.99999999999, `trunc(3000::FLOAT, -3)` is 2999.9998, `trunc(1e11::DOUBLE, -11)` is 0, and
`trunc(1.5::FLOAT, -39)` is 1.5. DuckDB gives 100000, 3000, 1e11 and 0. 5510eb55 gives the same as now, but NaN for the last. Integers, decimals and `round` were right.

**Cause.** By its results, DataFusion multiplies by a negative power of ten, which no float holds exactly, and does so in single precision for a `FLOAT`.

**Tried.** No fix yet. Written by hand, `trunc(x / 1e11) * 1e11` is right, so `conform` in `language/functions.rs` could divide by the positive power, in doubles.
