# A median beside a distinct count, a large `OFFSET`, and steps that cannot spill can run out of memory at some sizes

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** fault runs
- **Tests:** none yet

**How it showed.** One query failed at 3 and 6 million values, but not at 10: see [what is only suspected](unconfirmed.md).

**Cause.** Not traced.

**Tried.** Nothing yet.
