# A cursor `WITH HOLD` outlives a rollback of its `DECLARE` to a savepoint, and a second `DECLARE` silently replaces one

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the upgrade's fixes
- **Tests:** none yet

**How it showed.** After `BEGIN; SAVEPOINT p; DECLARE e CURSOR WITH HOLD FOR SELECT 1; ROLLBACK TO p; COMMIT`, `FETCH` from `e` gives a row. A `DECLARE` of an open cursor's name
succeeds, and later fetches give the new query's rows; if it is rolled back, the earlier held cursor is gone too. PostgreSQL closes the first, and refuses the second with `42P03`.

**Cause.** Portals are not tied to savepoints, and `keep_portal` replaces one of the same name (`server/src/postgres/session`). (By reading.)

**Tried.** Nothing yet.
