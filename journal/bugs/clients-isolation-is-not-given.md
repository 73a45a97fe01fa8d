# The PostgreSQL port accepts any isolation level, and gives no snapshot

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** `tests/api/test_postgres_isolation.py::test_a_second_read_sees_what_the_isolation_level_says`, `tests/api/test_postgres_transaction_scope.py::test_no_spelling_gets_an_isolation_level_that_is_not_given`

**How it showed.** The second read of a `SERIALIZABLE` transaction saw a table that another session had replaced.

**Cause.** The level is parsed and ignored.

**Fix.** `REPEATABLE READ` and `SERIALIZABLE` are refused with `0A000`, in every spelling and when connecting. They cannot be given, since a folder's
files may be replaced or deleted between two queries.

**Cost.** A tool that asks for either must be set to `READ COMMITTED`.
