# The `median` of a `DECIMAL(38,0)` is rounded beyond 15 digits

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](sql-median-of-a-hugeint-is-cut.md)
- **Tests:** `tests/sql/test_values.py::test_the_median_of_long_decimals_keeps_its_digits`, `tests/sql/test_values.py::test_a_percentile_of_long_decimals_keeps_its_digits_and_its_fraction`

**How it showed.** The median of rows that all hold 9007199254740993 is 9007199254740992. DuckDB and the build before the fix give the rows' value.
They also give 4 for 1 to 8, where this build gives 4.5.

**Cause.** A `HUGEINT` and a `DECIMAL(38,0)` are one type here, and the fix computes its percentiles in doubles.

**Fix.** The median is a `DECIMAL(38,1)`, and any other interpolated percentile a `DECIMAL(38,15)`. Those hold the exact value. So the median of 1 to 8 is
still 4.5, which DuckDB cuts to 4 for a decimal.

**Cost.** The types change, so JSON has them as text. A value of 38 digits fails the median, and one of over 23 fails another percentile. The product of
two such percentiles overflows at about 100 million. Each is an error, and a cast of the argument to `DOUBLE` avoids it.

**Attacked.** A tester compared 80 uses of such percentiles with DuckDB and the build before. The percentiles are right, but
[two casts of them differ](sql-percentile-of-a-hugeint-is-a-decimal.md). The overflow above also fails a sum of squared distances from a `quantile_cont`, which was answered before.
