# A prepared statement of JDBC misreads its rows once their table is added again with other columns

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of clients and connectors
- **Tests:** `tests/api/test_postgres.py::test_jdbc_prepares_again_when_a_tables_columns_change`

**How it showed.** A column of integers became one of doubles, and a sum of 2.5 was read as 4.6e18. With two columns swapped, one was
read for the other.

**Cause.** Columns were held to what the client had been told only if it had described the statement, and only by type. JDBC describes a
portal, once, and keeps the reply.

**Fix.** A portal that is not described is held to the last one that was. A name that has moved counts as a change. The error names
PostgreSQL's routine, by which JDBC knows to prepare the statement again.

**Cost.** None.
