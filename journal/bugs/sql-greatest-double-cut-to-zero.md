# `round` and `trunc` of the greatest double to negative digits can give 0

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-trunc-to-negative-digits.md)
- **Tests:** `tests/sql/test_values.py::test_the_greatest_double_is_not_cut_to_zero`

**How it showed.** `round(1.7976931348623157e308, -6)` was 0. So was its `trunc`, since [that shares the code](sql-trunc-to-negative-digits.md).

**Cause.** Any overflow at negative digits was taken to mean that the power of ten is infinite. Scaling the result back may overflow too.

**Fix.** Only an infinite power gives 0. Otherwise the value is returned as it is, as in DuckDB.

**Cost.** None.

**Attacked.** Both functions were run on the greatest doubles of either sign, on infinity, NaN and the least double, at 14 counts of digits from -400
to 309. `round` agrees with DuckDB to the bit. So does `trunc`, except below -308 digits, where it gives the true 0 and DuckDB returns the value.
`round` of the greatest `FLOAT` to -35 digits is an error, where DuckDB gives infinity.
