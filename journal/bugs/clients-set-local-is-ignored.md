# `SET LOCAL` is ignored in a message of several statements

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_driver_values.py::test_set_local_lasts_for_the_statements_of_its_message`

**How it showed.** After `SET LOCAL TIME ZONE`, the next statement gave UTC's day.

**Cause.** The settings do not know that a message is one transaction.

**Fix.** `SET LOCAL` always holds until its transaction ends, even an implicit one. It warns unless it is in a block or in a message of several statements.

**Cost.** None.
