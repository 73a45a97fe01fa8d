# A `DROP` that was reported as refused can run later, and drop a newer table, if a proxy delivers its first try late

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_refused_statements.py::test_a_late_copy_of_a_drop_spares_a_later_table`

**How it showed.** A proxy answered Python's `DROP TABLE goals` with 504. The retry was refused, since there was no such table, and the client then made one.
When the proxy passed the first try on, that table was dropped. If the retry succeeds, the late copy does nothing.

**Cause.** An idempotency key is taken only by storing a job's plan, so a refusal leaves it free. The late copy is planned afresh, and so finds the new table.
A refused `CREATE` or `ALTER` should fare the same. (By reading.)

**Fix.** The refusal of a statement with a key stores a tombstone under its job's id, so no copy of it can store a plan.

**Cost.** A write, and a small key in etcd for a week, which counts against no quota.
