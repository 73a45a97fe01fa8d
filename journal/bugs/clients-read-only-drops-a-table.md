# A read-only transaction can drop a table

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_change_outcomes.py::test_a_read_only_transaction_changes_nothing`, `tests/api/test_change_conflicts.py::test_a_begin_that_lacks_its_semicolon_is_refused`

**How it showed.** It did so after `RESET ALL`, and as `public.DROP TABLE t`.

**Cause.** The statement is classed by its first word, and `RESET ALL` resets the transaction's mode.

**Fix.** `RESET ALL` leaves a transaction read-only. A statement that starts with a qualifier is a syntax error, and so is a `BEGIN` with other words than its modes.

**Cost.** None.
