# The `median` of a `HUGEINT`, or of `ifnull` of a `UBIGINT` and 0, loses its fraction

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](sql-ifnull-is-a-float.md)
- **Tests:** `tests/sql/test_values.py::test_a_percentile_of_huge_integers_keeps_its_fraction`

**How it showed.** `median(ifnull(u, 0))` of 1 to 40 is 20. DuckDB and the build before the fix give 20.5. That build too gave 20 with `coalesce`, and
cut the median of `u + 1`, of a cast to `HUGEINT`, and of a union of signed integers with a `UBIGINT`. `quantile_cont` is cut likewise.

**Cause.** Those values are of `DECIMAL(38,0)`, and the percentile of a decimal keeps its scale.

**Fix.** An interpolated percentile of a `HUGEINT` is computed in doubles, as in DuckDB.

**Cost.** That of a `DECIMAL(38,0)` is a double too, since the two are one type here. It holds 15 digits.

**Attacked.** A tester compared medians and percentiles of huge integers with DuckDB's: in groups' sums, unions, windows, with `FILTER`, and in stages over
600,000 rows. Those agree. The fix makes [the median of a long `DECIMAL(38,0)` wrong](sql-median-of-a-long-decimal-is-rounded.md).
