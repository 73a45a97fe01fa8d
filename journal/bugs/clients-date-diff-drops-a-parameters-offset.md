# On the PostgreSQL port, `date_diff` drops the offset of a parameter beside an instant

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](clients-untyped-time-is-moved.md)
- **Tests:** `tests/sql/test_postgres_dialect.py::test_a_parameter_of_date_diff_keeps_its_offset_beside_an_instant`

**How it showed.** `date_diff('hour', $1, delivered)` was 2 for `2026-01-01 10:00:00+02`, sent with no type, and a `timestamptz` of noon UTC. It is 4 with that
text as a literal, in DuckDB, and in the build before the fix. A parameter of `time_bucket`, `strftime` or `to_char` now loses its offset too.

**Cause.** `parameter_types` takes any cast of a parameter to a `TIMESTAMP` for its type, even one that coercion adds only for a function's signature.

**Fix.** Only a parameter that is itself a choice of `coalesce`, `nullif`, `greatest`, `least` or `CASE` takes the type of its cast.

**Cost.** None.

**Attacked.** A tester ran 434 statements with an untyped time, over Parquet and CSV, on this build and the one before the fixes. Those with
`date_diff` gave the same answers on both. Another fix [moves a parameter beside a cast](clients-parameter-beside-a-cast-instant-is-moved.md).
