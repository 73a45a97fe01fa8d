# A partitioned window function over under 4 million estimated groups can run out of memory

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the developer of [the fix for the sampled table](sql-window-over-a-middling-table-is-held-whole.md)
- **Tests:** `tests/sql/test_window_memory.py::test_a_partitioned_window_over_estimated_groups_does_not_run_out_of_memory`

**How it showed.** On nodes of 256 MiB, `row_number() OVER (PARTITION BY k ...)` ran out of memory over 2.4 million groups, and
over as many rows in an `IN` subquery. A lower `--small-rows` avoids it.

**Cause.** Up to 4 million groups, or rows of a table that is not the sampled one, are left to one node, where a window cannot spill.

**Fix.** A second table's rows are sorted in parts, and groups go to stages at the sampled table's lower limit. Estimated groups
[keep their intervals](../440-one-planner.md#a-window-over-estimated-groups) by a path beside those stages.

**Cost.** Such a query has a reducer for each thread, and no census. Its estimates are withheld once they would take an eighth of a node.
