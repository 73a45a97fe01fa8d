# The PostgreSQL port accepts any isolation level, and gives no snapshot

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** `tests/api/test_postgres_isolation.py::test_a_second_read_sees_what_the_isolation_level_says`, `tests/api/test_postgres_transaction_scope.py::test_no_spelling_gets_an_isolation_level_that_is_not_given`

**How it showed.** The second read of a `SERIALIZABLE` transaction saw a table that another session had replaced.

**Cause.** The level is parsed and ignored.

**Fix.** `SERIALIZABLE` is refused with `0A000`, in every spelling and when connecting. Refusing `REPEATABLE READ` too [broke DuckDB's connector](clients-duckdb-and-odbc-are-refused.md).
So such a transaction notes what it has seen (`session/snapshot.rs`), and a query that would see anything else fails with `40001`. An old version cannot be read
instead, since its files may be gone. A folder or a stream is fixed at its first read, and not at the transaction's first query.

**Cost.** At that level each query lists the catalog, which was not measured, a busy stream can be read only once, and changes are refused.
