# A `WITH` query that has a `LIMIT` gives other rows at each use

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 9
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_row_order.py::test_a_limited_subquery_is_one_set_of_rows`

**How it showed.** A top three with ties, joined to itself, gave one row. So did `QUALIFY row_number() ... <= 3`. A
correlated count over a limited subquery was NULL.

**Cause.** Each use is a copy of the plan. Copies are left with different columns and run in different ways, so they
broke ties differently.

**Fix.** In a plan that is used twice, or that unnesting copies, each `LIMIT` and each window function that can see ties
is ordered by all its columns last (`language/ordering.rs`).

A window cannot be ordered by lists, structs, maps or intervals, so rows that differ in nothing else stay tied.

**Cost.** Such a subquery reads all the columns that it selects, or for a window all those of its input. With no `ORDER
BY` it now reads its whole table, and not just the first blocks.

**Attacked.** Seventeen queries by hand that use a limit or a window twice. Their copies always agreed. Two costs
showed: [a column that no use reads was computed](sql-unread-column-fails.md), which is mended; and a `row_number() OVER
()` of unsorted rows that is used twice numbers them by their values, not in the files' order.
