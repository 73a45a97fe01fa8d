# On the PostgreSQL port, a parameter loses its offset if it is compared with a mix of dates and instants

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_postgres_dialect.py::test_a_parameter_beside_dates_and_instants_keeps_its_offset`

**How it showed.** With `delivered` a `timestamptz` of 10:00 UTC, `coalesce(delivered, promised_day) >= $1` was false for `2026-01-01 11:00:00+02`.
It is true with that text as a literal, or as a `timestamptz` parameter. The parameter gets the same wrong type beside `CASE`, `greatest` and `nullif`.

**Cause.** `parameter_types` infers `timestamp` for the parameter, although the expression is a `timestamptz`, and that type ignores an offset.

**Fix.** A parameter that was taken for a `timestamp`, and that is first compared with a `timestamptz` in the analysed plan, has that type.
A first form looked at the plan before analysis, and did nothing.

**Cost.** None.

**Attacked.** A tester ran the first form of the fix, and it changed nothing: its test failed, and beside `coalesce`, `greatest`, `CASE` and `nullif`
of an instant and a date the parameter was still a `timestamp`. Later forms of the fix were not run.
