# A transaction that began read-only by default can drop a table once it resets that default

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a review of the code
- **Tests:** `tests/api/test_postgres_transaction_scope.py::test_a_transaction_that_began_read_only_stays_so`

**How it showed.** With `default_transaction_read_only` on, `RESET ALL; DROP VIEW v` in one message dropped the view.

**Cause.** Each statement looked at the present default. PostgreSQL looks at it only when a transaction begins.

**Fix.** The default as the last transaction left it counts too.

**Cost.** None.
