# `--until-error` stops with wrong rows on a `NOT IN`, a `HAVING` or a top-k above joined aggregates or a sum of sums

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_steps_above_groups.py::test_a_job_does_not_stop_on_a_rare_event_that_its_sample_lacks`

**How it showed.** "Depots with no rare event", by `NOT IN (SELECT depot … GROUP BY depot)` on 5 million rows, stopped with three depots that do have one.
Each has 5% of the rows, and nothing was `undecided`. The same question with `NOT EXISTS` waits. `HAVING sum(lost) = 0` over inner groups, and an `ORDER BY` of an
unselected sum with a `LIMIT`, also stopped with a wrong depot.

**Cause.** `Membership::of` sees no condition inside the operator of joined aggregates, nor above a second aggregate. What is left is `Spread::hidden_rows`,
but replicates move only the calls that go into a shown column, and not those that only choose rows. (By reading.)

**Fix.** [Each step must now say what bounds it](../850-a-verdict-needs-a-bound.md). The walk enters the operator of joined aggregates, and goes on above a second aggregate.

**Cost.** Such a job runs to its exact answer.
