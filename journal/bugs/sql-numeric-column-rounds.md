# On the PostgreSQL port, a column or an expression that is cast to a bare `numeric` is rounded to 12 decimal places

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/sql/test_postgres_dialect.py::test_a_column_cast_to_numeric_keeps_its_digits`

**How it showed.** `f::numeric` of the double 4e-13 is 0, where PostgreSQL keeps the value.

**Cause.** The engine's decimals have a fixed scale, and the port picks it from the text, before any column has a type.

**Tried.** The port now sizes the type by a constant or a parameter, which does not help a column. The plan is to pass a
bare `numeric` on to the planner, which can keep a decimal's own scale, and fail on a float that would lose digits.
That failure must spare `round(avg(x)::numeric, 2)`, the cast's commonest use, whose float nearly always has more places.
Until then, write the scale, as in `numeric(38,20)`.

**Cost.** None.
