# The PostgreSQL port accepts any isolation level, and gives no snapshot

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** `tests/api/test_postgres_isolation.py::test_a_second_read_sees_what_the_isolation_level_says`

**How it showed.** [Its guide](../../docs/postgres.md) admits it.

**Cause.** The level is parsed and ignored. (By reading.)

**Tried.** Nothing yet.
