# A change that fails because its token was revoked takes effect

- **Status:** fixed
- **Class:** 1
- **Reported as:** what was left of `saved-cancelled-change-takes-effect`
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_changes_in_flight.py::test_a_change_whose_write_is_on_its_way_is_reported_as_in_doubt`

**How it showed.** A session replaced a table in a loop until its token was revoked. In 4 of 14 runs, the statement that got `28P01` had replaced it.

**Cause.** A revocation ends the session at once, whatever it is waiting for.

**Fix.** If a change or a `COMMIT` is under way then, the session ends with `08007`.

**Cost.** None.
