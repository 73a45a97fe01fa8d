# A branch of a `UNION ALL` that needs an aggregate or a shuffle of its own is read whole before the first estimate

- **Status:** open
- **Class:** 5
- **Reported as:** batch 5
- **Tests:** `tests/sql/test_union_first_estimate.py::test_a_union_of_unlike_aggregates_has_a_first_estimate_in_time`

**How it showed.** A count of one large table, united with a sum of another, gives nothing in 20 s under a costly filter. The
same goes for a branch that joins two large tables, or has a large subquery. No answer is wrong.

**Cause.** A job's state is that of one aggregate, and a map task cannot wait for a stage.

**Tried.** [One scan for several branches](jobs-union-has-no-early-estimate.md) covers plain branches and like aggregates.
Unlike ones could share an aggregate that has the calls of all, but a cell's interval would then need calls for which its
group has no rows, and it would have none. The plan is a state with an aggregate for each branch.

**Cost.** None.
