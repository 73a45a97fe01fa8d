# A sliding `sum(DISTINCT)` or `string_agg`, a third `NATURAL JOIN`, and `NOT IN` over a correlated total are refused

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the code
- **Tests:** `tests/sql/test_refused_forms.py::test_sliding_aggregates_and_natural_joins_are_answered`

**How it showed.** See [what is only suspected](unconfirmed.md). Two natural joins are enough if the query selects their shared column. The `NOT IN` has no test.

**Cause.** DataFusion lacks them, and the planner does not rewrite them. (By reading.)

**Tried.** Nothing yet.
