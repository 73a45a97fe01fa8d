# Arithmetic on constants, and a window's sum of wide decimals, wrap around

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 16
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_values.py::test_overflow_is_an_error`, `tests/sql/test_conversions.py::test_arithmetic_does_not_wrap`, `tests/sql/test_conversions.py::test_a_window_over_lengths_of_time_does_not_wrap`, `tests/sql/test_conversions.py::test_python_reads_a_sum_of_39_digits`

**How it showed.** `SELECT x * 2 FROM (SELECT 9223372036854775807 x)` gave -2, and a window's sum of two 38-digit decimals
was negative. A window's sum or average of lengths of time wrapped too. The Python client could not read a right sum of 39
digits.

**Cause.** Constants were checked once, before the optimiser made new ones. DataFusion's window sums add without a check.

**Fix.** The check is a rule of the optimiser, and runs before each round of folding (`language/overflow.rs`). Window sums
are taken in a type that cannot overflow, and cast back with a check. The Python client widens the type of a decimal that
needs it.

**Cost.** As in PostgreSQL, constants that overflow fail the query even in a branch that no row takes. A window's sum of
decimals of over 18 digits is taken in 256 bits; that was not measured.

**Attacked.** About 25 overflows through subqueries, `VALUES`, unions, joins, aggregates, `LIMIT` and narrow types, and
sums over windows. None wrapped.
