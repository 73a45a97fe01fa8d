# On the PostgreSQL port, a parameter of `03:00:00 PM` is 3 a.m., and `12-01-2026` is in the year 12

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of clients and connectors
- **Tests:** `tests/sql/test_postgres_dialect.py::test_a_parameter_of_time_is_read_as_postgresql_reads_it_or_refused`

**How it showed.** Filters with such parameters counted other rows than PostgreSQL. As literals, the same texts were refused. An
interval of `1 hour 30` was 30 months longer than an hour.

**Cause.** To ignore the offset that JDBC sends, all that followed a timestamp was ignored. A year could have one digit.

**Fix.** Only an offset is ignored, and a year has four digits. Other forms are refused. An interval's last bare number is seconds.

**Cost.** None.
