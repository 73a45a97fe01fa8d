# A month becomes 30 days beside a difference of two timestamps

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL and files
- **Tests:** `tests/sql/test_instants.py::test_months_are_kept_beside_a_difference_of_times`, `tests/sql/test_instants.py::test_the_greatest_of_months_and_a_difference_is_right_or_refused`

**How it showed.** `t + coalesce(due - t, INTERVAL 1 MONTH)` was a day short in January. So it was with a `CASE`, a sum or a list.

**Cause.** A difference is a plain duration. An interval that met one was always converted to its length, which is right only for a comparison.

**Fix.** Where the interval is part of the result and may have months, the difference becomes an interval instead (`keep_months` in
`language/times.rs`). An interval that is written without months is converted as before.

**Cost.** Such a result is an `INTERVAL`, so it is refused as a key and in `greatest` and `least`, as any other is. That holds for a
column of intervals too, even if it has no months.

**Attacked.** A tester compared some 50 mixtures of a difference and an interval with DuckDB and the build before the fix. No value was
wrong. The refusals under Cost also meet `median` and a window's order, and an interval with no months that comes from a subquery or
from computed text. Such an average also [loses its interval](estimates-none-for-a-difference-less-an-interval.md).
