# A sliding `sum(DISTINCT)` or `string_agg`, a third `NATURAL JOIN`, and `NOT IN` over a correlated total are refused

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the code
- **Tests:** none yet

**How it showed.** See [what is only suspected](unconfirmed.md).

**Cause.** DataFusion lacks them, and the planner does not rewrite them. (By reading.)

**Tried.** Nothing yet.
