# A `UNION ALL` of unlike aggregates had no estimate until all but one branch had been read whole

- **Status:** fixed
- **Class:** 5
- **Reported as:** batch 5
- **Tests:** `tests/sql/test_union_first_estimate.py::test_a_union_of_unlike_aggregates_has_a_first_estimate_in_time`, `tests/sql/test_union_scans.py::test_a_cell_has_an_interval_whatever_the_other_branches_compute`, `tests/sql/test_union_scans.py::test_every_answer_is_the_result_over_the_blocks_of_each_branch`

**How it showed.** A count of one large table, united with a sum of another, gave nothing in 20 s under a costly filter. No answer was wrong.

**Cause.** A job's state is that of one aggregate, and [only like aggregates](jobs-union-has-no-early-estimate.md) were rewritten as one.

**Fix.** The branches share an aggregate that has the calls of all, grouped first by the branch (`shared_aggregate.rs`). A branch's rows
are NULL for the others' calls. Its columns and its `HAVING` are chosen by a `CASE` on the branch. Intervals are computed branch by
branch, from that branch's formula, so the estimator is unchanged. [Some branches](jobs-union-branch-with-a-shuffle-is-read-whole.md)
are still read whole.

Over eight such queries and rows of totals, with 25 to 88 seeds each, 97.8% to 100% of each query's first intervals held, and none was far off.

**Cost.** That of any scan of several branches: it does without kept samples. A small branch beside two large ones is exact but has no
interval, so `until_error` may wait for the exact answer. So it does if the branches differ in their `HAVING`.
