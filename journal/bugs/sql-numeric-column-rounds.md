# On the PostgreSQL port, a column or an expression that is cast to a bare `numeric` is rounded to 12 decimal places

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_postgres_dialect.py::test_a_column_cast_to_numeric_keeps_its_digits`, `tests/sql/test_postgres_dialect.py::test_a_cast_to_numeric_fails_rather_than_round`

**How it showed.** `f::numeric` of the double 4e-13 is 0, where PostgreSQL keeps the value.

**Cause.** The engine's decimals have a fixed scale, and the port picks it from the text, before any column has a type.

**Fix.** The port sizes the type only for a single constant or parameter, and passes any other cast on as `BIGNUMERIC`
(`language/numeric/mod.rs`). A decimal keeps its scale. A float is written to 15 significant digits, as PostgreSQL does, and
it or a text gets 20 places, or 12 in a product of two casts. A value that does not fit is an error. Directly inside `round`
or `trunc` the further digits are cut off, which cannot change the result.

**Cost.** A float with all its 15 digits fails below 0.000001, or in such a product below 100. Any float fails from 1e18,
not 1e26. Two such casts that meet in a product only by way of a subquery's columns are refused, and so is a cast inside
`round` that `GROUP BY` has bare. Writing the scale avoids each of these. Floats are converted through their text, which is
slower; that was not measured. Keeping the value a float would never fail, but its sums would not be exact.

**Attacked.** About 100 casts, beside the build before the fix. None lost digits, except that `::pg_catalog.numeric` was not
recognised, and kept three places. But `round(avg(f)::numeric * 100::numeric, 2)` and `f::numeric * n::numeric` had come to fail
for most floats. Factors are now fitted by their types, so an integer or a decimal adds only its own places, and a float that
is divided stays a float (`language/numeric/operators.rs`). [A wider type](sql-numeric-float-refused.md) has since
moved the limits above.
