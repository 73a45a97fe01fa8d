# A sample, or `--blocking`, changes which tied rows an exact answer has

- **Status:** fixed
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_a_sample_changes_no_exact_answer`, `tests/sql/test_exact_rows.py::test_a_blocking_run_gives_the_same_answer`

**How it showed.** A top 3 with ties differed between two tables of the same rows.

**Cause.** The plan within keys gives its groups in canonical order, and the plan of one stage in hash order.

**Fix.** A sort of groups that are made of a window's rows has all their columns as further keys (`language/ties.rs`). That is the order in which reducers break ties.

**Cost.** Such a sort compares more columns, which was not measured.
