# Text that mixes local times and instants is refused even in UTC

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_text_conflicts.py::test_a_local_time_among_instants_is_read_only_in_utc`

**How it showed.** A column with `2026-03-02` and `2026-03-02 09:00:00+09:00` failed every query that read it. `6bb287f8` was right in UTC.

**Cause.** [The fix for other zones](tables-one-value-overrules-a-column.md) refused the mixture while decoding, where the query's zone is unknown.

**Fix.** The index records the mixture, and planning refuses it only in other zones.

**Cost.** A mixture that the survey misses still fails in every zone, as does any value that the inferred type does not fit.
