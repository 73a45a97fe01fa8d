# On the PostgreSQL port, a parameter is moved by its offset beside an instant that is cast to a `TIMESTAMP`

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](clients-untyped-instant-loses-its-offset.md)
- **Tests:** `tests/sql/test_postgres_dialect.py::test_a_parameter_beside_an_instant_cast_to_a_timestamp_keeps_its_time_of_day`

**How it showed.** With `2026-01-01 10:00:00+02` sent with no type, `delivered::timestamp >= $1` kept the rows from 08:00 on. So did
`to_timestamp(seconds)::timestamp >= $1`. The parameter is a `timestamp` there, which ignores its offset, and the build before the fix starts at 10:00.

**Cause.** `note_instants` looks through any cast of what the parameter is compared with, even one that the query wrote to drop the zone.

**Fix.** Only a cast to an instant is looked through.

**Cost.** None.

**Attacked.** A tester compared a parameter with 24 kinds of time, cast and not, in six forms of comparison. All 144 chose the expected row.
