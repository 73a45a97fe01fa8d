# On the PostgreSQL port, a cast to a bare `numeric` fails for a float below 1e-24 or above 1e38, or below 0.000001 in a product of two floats

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_postgres_dialect.py::test_any_float_can_be_cast_to_numeric`

**How it showed.** `round(sum(f::numeric), 2)` failed if one `f` was a residue such as 5.55e-17, and `f::numeric * g::numeric`
failed for a third. PostgreSQL answers both. The error says to write the scale, which avoids it.

**Cause.** A decimal has a fixed scale, and the cast [no longer rounds in silence](sql-numeric-column-rounds.md).

**Tried.** Both cases above are mended: a float or a text now becomes a decimal of 76 digits, with 38 places, or 20 in a product of two
such casts. That type had three faults, which are mended too. Its mean and its cast to a float were wrong in the last bit, so that 1.5
became 1.4999999999999998. DataFusion gave a narrower decimal beside it the same scale, so that `100.0 * x` had no type. And the port would have sent
all 38 places, so it now leaves out trailing zeros. The rest needs a decimal whose scale varies from row to row. Cutting off digits
anywhere below a `round` could change its result.

**Cost.** Such values take 32 bytes, and their arithmetic is slower, which was not measured. A cast of one to text shows 38 places, not 20.

**Attacked.** About 115 queries on the port, against DuckDB and the build before the fix: aggregates, windows, rounding, keys, unions and
parameters. Also JSON, Arrow, pandas and each format of `--output`, which show all 38 places. No value was wrong. A product of two such
columns of a subquery has 76 places, and so fails from about 5 up. It used to be refused outright.
