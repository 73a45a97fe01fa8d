# Another user's large job, or one large window, ends a continuous query for good

- **Status:** fixed
- **Class:** 5
- **Reported as:** security 7, windows 4
- **Found by:** the authors of the `security` and `windows` reports on `96875c7`
- **Tests:** `tests/streams/test_failed_windows.py::test_a_continuous_query_outlives_another_users_large_job`, `tests/streams/test_failed_windows.py::test_a_window_that_is_too_large_for_a_node_fails_alone`

**How it showed.** A query that joined to a million rows failed with "ran out of memory" when another user ran a large
`GROUP BY`.

**Cause.** When a node was over its budget, the largest account failed for good. A continuous query's held its joined
tables.

**Fix.** A continuous job's program is never the one to fail. Each of its tasks, and each window within a task, has an
account of its own, whose failure is temporary. It is the window's `error` only if no batch job is on the node and other
continuous ones hold little, or if the window alone needs three quarters of the budget.

**Cost.** A window that does not fit waits for as long as batch jobs share its node. Joined tables no longer count
towards the quarter of the budget above which queries are blamed.

**Attacked.** Reading showed that the tables which another continuous query joins to did not count as another job's
memory, so they could give a window an `error`. They now count (`crates/compute/src/budget/tests.rs`).
