# The `median` of a `DECIMAL(38,0)` is rounded beyond 15 digits

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](sql-median-of-a-hugeint-is-cut.md)
- **Tests:** `tests/sql/test_values.py::test_the_median_of_long_decimals_keeps_its_digits`

**How it showed.** The median of rows that all hold 9007199254740993 is 9007199254740992. DuckDB and the build before the fix give the rows' value.
They also give 4 for 1 to 8, where this build gives 4.5.

**Cause.** A `HUGEINT` and a `DECIMAL(38,0)` are one type here, and the fix computes its percentiles in doubles.

**Tried.** The median was made a `DECIMAL(38,1)`, and other percentiles a `DECIMAL(38,15)`, which was exact. But the engine has one type for
this and for a sum of integers, whose median then [was cast and printed unlike DuckDB's](sql-percentile-of-a-hugeint-is-a-decimal.md), and
overflowed in products. Those queries are commoner, so the fix was undone. It needs the two types told apart.

**Fix.** `long_decimals.rs` traces a percentile's argument down the plan. If it stems from a table's decimal column, a cast to `DECIMAL` or a
constant with a fraction, the percentile keeps its type. Otherwise it is of integers, and a double. See [journal 104](../104-editions-of-sql.md).

**Cost.** The median of 1 to 8 in a `DECIMAL(38,0)` column is 4 again, as in DuckDB. The items of a list that is cast to `HUGEINT[]` count as decimals.
