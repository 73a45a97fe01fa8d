# `ifnull` of a `UBIGINT` and a signed integer is a `FLOAT`

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL and files
- **Tests:** `tests/sql/test_conversions.py::test_ifnull_keeps_every_digit`, `tests/sql/test_conversions.py::test_ifnull_makes_no_text_of_a_boolean`

**How it showed.** `ifnull(id, 0)` made 1e9 of both 1000000001 and 1000000002. Of a `BOOLEAN`, it gave the text `false`.

**Cause.** DataFusion's `ifnull` and `nvl` take the first type in a list to which both arguments can be cast.

**Fix.** Both are expanded to `coalesce` (`language/macros.rs`).

**Cost.** Such a column with no alias is named after `coalesce`. A `BOOLEAN` beside a number is refused, as it is in `coalesce`.

**Attacked.** A tester compared `ifnull` of numbers, text, times and lists with DuckDB and the build before the fix. Its sums still get
intervals. Its median over a `UBIGINT` [now loses its fraction](sql-median-of-a-hugeint-is-cut.md), as that of `coalesce` did already.
