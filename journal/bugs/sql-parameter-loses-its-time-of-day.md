# On the PostgreSQL port, a parameter beside a date plus an interval loses its time of day

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of clients and connectors
- **Tests:** `tests/sql/test_postgres_dialect.py::test_a_parameter_beside_a_date_plus_an_interval_keeps_its_time_of_day`

**How it showed.** `day + INTERVAL '12 hours' <= $1`, with `2026-01-02 12:00:00`, counted one row too few. The same text as a literal was right.

**Cause.** Parameters were typed from DataFusion's plan, in which that sum is still a date.

**Fix.** A parameter that our own rules then cast from a date to a timestamp is a timestamp.

**Cost.** None.
