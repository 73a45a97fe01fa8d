# The upgrade silently changes the times, and their type, in an upload whose `--date-format` has `%Z` or `%f`

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the upgrade's fixes
- **Tests:** none yet

**How it showed.** `2026-01-02 10:00 CET`, uploaded with `%Y-%m-%d %H:%M %Z`, was the `TIMESTAMP` 10:00. After the upgrade it is the `TIMESTAMPTZ` 09:00 UTC, with no warning.
Under `.%f`, `.5` goes from 5 ns to half a second. The new values are the better ones, but a stored table has changed, and the changelog speaks only of tables that can be added again.

**Cause.** The upload is indexed again, and its pattern is read by [today's rules](sql-pattern-drops-part-of-a-time.md).

**Tried.** Nothing yet.
