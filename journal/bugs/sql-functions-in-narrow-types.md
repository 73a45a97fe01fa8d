# `sqrt` of a `FLOAT` has seven digits, `trunc` of a `BIGINT` sixteen, and lengths of lists cannot be subtracted

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_values.py::test_a_function_computes_in_a_type_that_holds_its_result`

**How it showed.** `ln`, `exp`, `sin` and their like differed from DuckDB's in the eighth digit, and `exp` overflowed from 89 up.
`trunc(9007199254740993)` was even, and `trunc(1e308, 2)` infinite. `array_length(a) - array_length(b)` failed if `b` was the longer.

**Cause.** DataFusion computes them in single precision, in a double, and without a sign.

**Fix.** The first take doubles, `trunc` of an integer keeps its type, that of a huge float
leaves it alone, and lengths and positions in lists are `BIGINT`.

**Cost.** Those results have other types than before.

**Attacked.** By running 13 queries against DuckDB and the build before, as keys, in unions and under other functions. `trunc(x, 400)` of a float was
NaN, and is mended. `//` of `trunc(n)` was [mended later](sql-unsigned-arithmetic-is-divided-as-a-float.md). Continuous queries with `sqrt`, `trunc` and `array_length`
that the build before had started went on after an upgrade, and their old and new windows were read as one table.

Another reader ran that mend with NaN, infinities, NULL and a column as the digits, and it held. [Negative digits](sql-trunc-to-negative-digits.md) did not.
