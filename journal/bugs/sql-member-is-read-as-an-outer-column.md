# A subquery's struct is read as an outer table of its name, if another subquery reads that table past a column of that name

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the binder's developer, by reading
- **Tests:** `tests/sql/test_lookalikes.py::test_an_outer_table_may_have_the_name_of_a_subquery_s_column`

**How it showed.** The outer table is `z`. One subquery has a struct `z`, another a number `z`, and both read `z.k`. The first counted 0 rows, where 39 are right. The release gives the same.

**Cause.** The second subquery made the planner fail, and [its retry](sql-outer-table-named-like-a-column.md) took every `z.k` for the table's.

**Fix.** Each such name is [decided alone](../540-the-last-retry.md).

**Cost.** A stored view or continuous query of this form now gives other rows, the right ones. Keeping the wrong ones would have needed the retry, and a third edition, which an older node cannot read.
