# Two correlated conditions inside a derived table can be tested on each other's columns

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the fuzzer
- **Tests:** `tests/sql/test_subqueries.py::test_conditions_inside_a_derived_table_keep_their_columns`

**How it showed.** Seed 1001005 of the nested fuzzer. In `(SELECT count(*) FROM (SELECT 1 FROM u WHERE u.k = t.k AND u.id =
t.id) q)`, `u.id` was compared with `t.k`, and `u.k` with `t.id`. The bug came with [the lifting of such
conditions](sql-window-subqueries-refused.md), after 96875c7.

**Cause.** A condition is lifted through each node with a copy of the columns that it reads. At a table's alias the copies
were picked by position, and those that had been made one node further down, in another order, were taken for them.

**Fix.** The newest copies are taken (`language/correlation/conditions.rs`).

**Cost.** None.

**Attacked.** By running: three conditions in one derived table, conditions in two nested ones, and under a window, all with crossed
columns, and the nested fuzzer on fresh seeds. No answer was wrong.
