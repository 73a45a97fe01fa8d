# The catalog lists a view's or a folder's old column types, so pandas and Ibis cut off fractions

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_driver_values.py::test_a_client_that_reads_the_catalog_gets_the_latest_values`

**How it showed.** After a column below a view gained fractions, `read_sql_table` gave 2 for 2.75.

**Cause.** A view is listed with the columns that it had when it was made, and a table with no check of its files.

**Fix.** A listing plans each view, and keeps its columns until something below it changes. A query of PostgreSQL's catalog first checks the tables that every query checks. That check, and the planning for a listing over HTTP, get 2 s, so that listings work while a store is away.

**Cost.** A query of the catalog lists each small table's folder.
