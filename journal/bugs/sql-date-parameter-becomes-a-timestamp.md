# On the PostgreSQL port, `day BETWEEN $1 AND now()` refuses JDBC's dates, and loses its first day if `$1` has a time

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](sql-parameter-loses-its-time-of-day.md)
- **Tests:** `tests/sql/test_postgres_dialect.py::test_a_parameter_beside_a_date_is_read_as_postgresql_reads_it`

**How it showed.** `setDate` sends `2024-02-29 +00`, which is refused there and beside `day + INTERVAL '2 days'`. With `2024-02-29 12:00:00` the count
was 1, where PostgreSQL's is 3. The build before the fix agrees with PostgreSQL on all three.

**Cause.** Any cast of a date parameter to a timestamp makes it a timestamp, even the cast to the common type of a `BETWEEN` or an `IN`.
And a timestamp parameter cannot be a date with an offset.

**Fix.** A date parameter becomes a timestamp only if what it is first compared with is one in its own right. A date with an offset is
read as a timestamp's midnight.

**Cost.** None.

**Attacked.** A tester bound four spellings of a date or a time in 15 conditions on the PostgreSQL port, on this build and the one
before the fixes. Every answer of the old build is unchanged, and a date with an offset is no longer refused beside a timestamp.
Neither JDBC nor PostgreSQL itself was run.
