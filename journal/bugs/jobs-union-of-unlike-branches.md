# A `UNION ALL` of unlike aggregates had no estimate until all but one branch had been read whole

- **Status:** fixed
- **Class:** 5
- **Reported as:** batch 5
- **Found by:** the author of the `batch` report on `96875c7`
- **Tests:** `tests/sql/test_union_first_estimate.py::test_a_union_of_unlike_aggregates_has_a_first_estimate_in_time`, `tests/sql/test_union_scans.py::test_a_cell_has_an_interval_whatever_the_other_branches_compute`, `tests/sql/test_union_scans.py::test_every_answer_is_the_result_over_the_blocks_of_each_branch`, `tests/sql/test_union_scans.py::test_a_total_beside_a_far_larger_one_is_not_sampled_with_it`

**How it showed.** A count of one large table, united with a sum of another, gave nothing in 20 s under a costly filter. No answer was wrong.

**Cause.** A job's state is that of one aggregate, and [only like aggregates](jobs-union-has-no-early-estimate.md) were rewritten as one.

**Fix.** The branches share an aggregate that has the calls of all, grouped first by the branch (`shared_aggregate.rs`). A branch's rows
are NULL for the others' calls. Its columns and its `HAVING` are chosen by a `CASE` on the branch. Intervals are computed branch by
branch, from that branch's formula, so the estimator is unchanged. [Some branches](jobs-union-branch-with-a-shuffle-is-read-whole.md)
are still read whole.

Over eight such queries and rows of totals, with 25 to 88 seeds each, 97.8% to 100% of each query's first intervals held, and none was far off.

**Cost.** That of any scan of several branches: it does without kept samples. A small branch beside two large ones is exact but has no
interval, so `until_error` may wait for the exact answer. So it does if the branches differ in their `HAVING`.

**Attacked.** 39 unions, on tables large enough to be sampled together, gave the same columns and rows as before the fix, or failed as before:
empty branches, totals beside groups, NULL keys, `FILTER`, `DISTINCT`, ordered calls, unlike types, and casts and divisions that would fail
on another branch's rows. Each ran with a receipt, and again blocking or in stages. Receipts recomputed under `HAVING` and `LIMIT`, and
intervals held in 70 runs with one table 27 times the other. Streams' tables were not tried.

Reading found one flaw. A branch of 5 million rows was sampled with one of any size, so an early cut could hold none of it, where
before it was exact and the other had its kept sample. Now unlike branches share a scan only if a second has over 1/32 of the rows of the largest.

The fault test with `--unions` ran once, and failed after two faults: it gave up waiting for a blocking job that has no union. That run had
a lightly optimised build on three shared cores, with about 40% of their time stolen. The seven jobs that were still running all finished, and
all 855 estimates that it recomputed were right. The cause of the wait was not proved.

Another reader ran seven unions at the limit of 1/32, with a branch 31, 32 and 40 times another, three branches, groups under a `LIMIT`, and no rows. Their exact answers agreed with DuckDB.
Their intervals were not checked.
