# A `UNION ALL` had no estimate until its other branches had been read whole, and a small one had none

- **Status:** fixed
- **Class:** 5
- **Reported as:** batch 5
- **Found by:** the author of the `batch` report on `96875c7`
- **Tests:** `tests/sql/test_union_first_estimate.py::test_a_union_has_a_first_estimate_in_time`, `tests/sql/test_union_scans.py::test_every_answer_is_the_result_over_the_blocks_of_each_branch`, `tests/sql/test_union_scans.py::test_the_honesty_gate`, `tests/faults/test_faults.py::test_every_promise_holds_while_unions_are_sampled`

**How it showed.** An aggregate over the union of two tables with a costly filter gave nothing in 20 s. One branch alone
had an estimate in seconds.

**Cause.** A job's scan had the blocks of one table. The other branches were constant stages, which are run before the
first answer. With no table of over 4 million rows, the coordinator computed the whole query.

**Fix.** One scan has the blocks of every large branch, numbered one branch after another. The protocol and the estimator
are unchanged: to them it is one table whose files differ, and each block has the bounds of its own branch. A union of like
aggregates is rewritten as one aggregate, grouped first by the branch, which makes each branch a stratum. A receipt's plan
lists the further `branches`, and the checks recompute each answer from the blocks of every one.
[Some branches](jobs-union-branch-with-a-shuffle-is-read-whole.md) are still read whole.

**Cost.** A scan of several branches does without kept samples, so its estimates come sooner but tighten later, and a
percentile has no interval. Only the first branch's blocks go to the nodes that cache them for other queries. An aggregate
over a union of 100,000 to 4 million rows now runs in stages. The stored plan has one more field at its end.

**Attacked.** 120 queries, at three settings, were compared with DuckDB: empty and pruned branches, other types, NULL keys,
`HAVING`, limits, outer joins, one table twice, and text. So were outputs, PostgreSQL clients and streams' tables. A file that
changes fails the job in any branch, and a job that 96875c7 ended is still served. All of 1,398 intervals held, where one branch's
values were up to a billion times the other's. The scan was too eager, though: a plain branch that is read whole in a second cost
the other its kept sample. Such branches, up to 10 million rows, are now read whole
(`test_a_branch_that_is_quick_to_read_does_not_cost_the_other_its_kept_sample`). A checker of receipts must know `branches`.
