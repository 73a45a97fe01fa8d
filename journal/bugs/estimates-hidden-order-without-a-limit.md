# With no `LIMIT`, `--until-error` may stop with its rows in the wrong order, if they are sorted by an aggregate that is not selected

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_what_estimates_overlook.py::test_a_stop_is_in_the_order_of_an_aggregate_that_is_not_selected`

**How it showed.** `SELECT depot, count(*) … ORDER BY sum(refund)` stopped in another order with each of three samples.

**Cause.** [A hidden ranking](estimates-hidden-ranking-stops-early.md) is judged only if its sort has a limit. (By reading.)

**Fix.** [Each step must now say what bounds it](../850-a-verdict-needs-a-bound.md). A sort by an estimate that is neither shown nor judged does not.

**Cost.** Such a job runs to its exact answer, even if its order was never in doubt.
