# A percentile of a `HUGEINT` is rounded and printed as a decimal, where DuckDB has a double

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](sql-median-of-a-long-decimal-is-rounded.md)
- **Tests:** `tests/sql/test_values.py::test_a_percentile_of_huge_integers_is_cast_as_a_double_is`

**How it showed.** The median of 2 and 3 as `HUGEINT`s, cast to `INT`, is 3. A `quantile_cont` as text is `2.500000000000000`. DuckDB and the build before
the fix give 2 and `2.5`. The percentiles themselves are right.

**Cause.** A `HUGEINT` and a `DECIMAL(38,0)` are one type here, whose percentiles are now decimals. A decimal's half is rounded up, and a double's to even.

**Fix.** That fix is undone, since it harmed commoner queries than it mended.

**Cost.** [The rounding beyond 15 digits](sql-median-of-a-long-decimal-is-rounded.md) is back.

**Attacked.** A tester ran the test, and medians and percentiles of `HUGEINT`s and of sums, in casts, in a product and over a window. Nothing was
found but the rounding that is known.
