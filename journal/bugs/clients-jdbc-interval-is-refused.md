# JDBC's `getObject` fails on a column of intervals

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_postgres.py::test_jdbc_reads_a_value_as_an_object`

**How it showed.** `getObject` of `INTERVAL '1 day'` threw "Invalid function 'array_upper'". The difference of two timestamps is an interval too.

**Cause.** The driver looks up in `pg_type` any type that it does not know by heart, and the catalog lacks functions that this query calls.

**Fix.** The catalog has `array_upper`, and a short `generate_series` in `FROM`: see [entry 191](../191-tools-on-the-postgres-port.md).
