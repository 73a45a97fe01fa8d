# A branch of a `UNION ALL` that needs a shuffle of its own, or a distinct count or a percentile, is read whole before the first estimate

- **Status:** open
- **Class:** 5
- **Reported as:** batch 5
- **Found by:** the author of the `batch` report on `96875c7`
- **Tests:** `tests/sql/test_union_scans.py::test_every_large_branch_is_sampled`

**How it showed.** It is what is left of [a union of unlike aggregates](jobs-union-of-unlike-branches.md). A branch that joins two
large tables, or has a large subquery, is read whole first. So are all but the largest, if one branch has a distinct count, a
percentile, grouping sets or a `LIMIT`, or is no aggregate while others are. So are unlike branches with at most 1/32
of the rows of the largest. The same goes for several scalar subqueries. No answer is wrong.

**Cause.** A job's state is that of one aggregate, and a map task cannot wait for a stage. Long lists of values need stages of their own.

**Tried.** Sharing one aggregate mended the branches whose calls have a small state. The rest need a state for each branch,
which was not built.

**Cost.** None.
