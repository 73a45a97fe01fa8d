# A read-only transaction can drop a table

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_change_outcomes.py::test_a_read_only_transaction_changes_nothing`

**How it showed.** It did so after `RESET ALL`, and as `public.DROP TABLE t`.

**Cause.** The statement is classed by its first word, and `RESET ALL` resets the transaction's mode. (By reading.)

**Tried.** Nothing yet.
