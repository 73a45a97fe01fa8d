# On the PostgreSQL port, a cast to a bare `numeric` fails for a float below 0.000001 or above 1e18, and in a product of two floats

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Tests:** `tests/sql/test_postgres_dialect.py::test_any_float_can_be_cast_to_numeric`

**How it showed.** `round(sum(f::numeric), 2)` fails if one `f` is a residue such as 5.55e-17, and `f::numeric * g::numeric`
fails for a third. PostgreSQL answers both. The error says to write the scale, which avoids it.

**Cause.** A decimal has 38 digits and a fixed scale, and the cast [no longer rounds in silence](sql-numeric-column-rounds.md).

**Tried.** A float that goes straight into `round` or `/`, or is multiplied by an exact number, is spared. Cutting off digits
anywhere below a `round` could change its result. The rest needs a decimal whose scale varies from row to row.

**Cost.** None.
