# A drained node's temporary tables hold their user's quota for a day

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/faults/test_saved_table_stores.py::test_a_temporary_table_ends_with_its_session`

**How it showed.** The user got "no room", with nothing to list or drop.

**Cause.** The discard is only spawned as the node stops. (By reading.)

**Tried.** Nothing yet.
