# On the PostgreSQL port, a timestamp parameter inside `coalesce` or `CASE` is moved by its offset, if it meets a stream or a text file

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_postgres_dialect.py::test_a_timestamp_parameter_of_no_stated_type_keeps_its_time_of_day`

**How it showed.** JDBC's `setTimestamp` sends 10:00 as `2026-01-01 10:00:00+02`, with no type, from a machine in Athens. Over 24 hourly rows of
CSV, `at >= ?` counted 14, as it should, but `at >= coalesce(?, at)` counted 16. So did `greatest`, `CASE` and `(SELECT ?)`. Over Parquet all counted 14.

**Cause.** No type is inferred for a parameter in those places, unless it is [a decimal](sql-untyped-parameter-rounded.md). It is bound as bare text,
which is moved to UTC when it meets the times of a stream or a text file. A `timestamp` parameter ignores its offset.

**Fix.** A parameter with no inferred type that coercion casts to a `TIMESTAMP` has that type. `(SELECT $1)` stays text, as in PostgreSQL.

**Cost.** None.

**Attacked.** A tester ran about 180 statements with an untyped time on this build and the one before. The fix made
[`date_diff` drop an offset](clients-date-diff-drops-a-parameters-offset.md). A parameter in `coalesce` now also loses digits beyond microseconds,
and is no longer its own text where the statement uses it as text too.
