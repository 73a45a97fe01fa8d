# `floor(log(1000))` is 2

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL and files
- **Tests:** `tests/sql/test_functions.py::test_the_logarithm_of_a_power_of_ten_is_whole`

**How it showed.** A histogram by order of magnitude put 1000 and 1,000,000 in the bucket below.

**Cause.** DataFusion divides natural logarithms, which gives 2.9999999999999996.

**Fix.** `log(x)` is `log10(x)`, and `log(b, x)` is `log10(x) / log10(b)`, as in DuckDB (`language/functions.rs`).

**Cost.** The last digit of other logarithms may change.

**Attacked.** A tester compared `log` with one and two arguments over ten kinds of number with DuckDB and the build before the fix.
Averages of logarithms and logarithms of sums still get intervals. Nothing was found.
