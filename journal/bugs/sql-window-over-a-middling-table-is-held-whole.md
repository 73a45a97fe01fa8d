# A partitioned window function runs out of memory on a table of just under 4 million rows

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester of the core, and the tester of SQL and files
- **Tests:** `tests/sql/test_window_memory.py::test_a_partitioned_window_over_a_middling_table_does_not_run_out_of_memory`

**How it showed.** `row_number() OVER (PARTITION BY k ...)` ran out of memory over 3 million rows on nodes of 1 GiB, and over 1.2
million on nodes of 256 MiB. Over 4.3 million it ran on either.

**Cause.** Below 4 million rows the planner left the window to the coordinator, which cannot spill it, and takes some 250 bytes for
each narrow row.

**Fix.** The query runs in stages if the sampled table's rows go straight to such a window, and would take over 64 MiB there: about
260,000 rows of two numbers. If no table is large, that table is the sampled one, so its rows are shuffled and streamed.

**Cost.** Such queries are shuffled even where one node had room, and rows that tie in the window's order may be numbered
differently from before. A window over groups or over another table is [still held
whole](sql-window-over-groups-or-a-second-table-is-held-whole.md).

**Attacked.** A tester ran 13 partitioned windows over 600,000 rows, with skewed keys, outer joins, a union, subqueries and a second
window. Each gave the same rows as the build before the fix. No node was short of memory or failed in these runs.
