# A sample, or `--blocking`, changes which tied rows an exact answer has

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_a_sample_changes_no_exact_answer`, `tests/sql/test_exact_rows.py::test_a_blocking_run_gives_the_same_answer`, `tests/sql/test_exact_rows.py::test_a_sample_changes_no_order_of_groups`

**How it showed.** A top 3 with ties differed between two tables of the same rows.

**Cause.** The plan within keys gives its groups in canonical order, and the plan of one stage in hash order.

**Fix.** Where one node aggregates and then sorts, limits or shows the groups, it orders them by their columns, as reducers do. A sort of groups
that are made of a window's rows also has all their columns as further keys (`language/ties.rs`).

**Cost.** A sort of those groups. Such queries may give other tied rows than the last release did.
