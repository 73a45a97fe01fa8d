# The first rows of a sorted outer join can run out of memory, or take very long

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](sql-pages-of-an-outer-join-overlap.md)
- **Tests:** `tests/sql/test_row_order.py::test_the_first_rows_of_a_sorted_outer_join_need_little_memory`

**How it showed.** `notes LEFT JOIN (SELECT k, count(*) ... GROUP BY k) USING (k) ORDER BY id DESC LIMIT 2` ran out of 256 MiB with 120,000 rows of 500 bytes.
The build before the fix answers it up to 140,000, and fails from 160,000. Five such queries of 6 million rows, whose joins have no equality or many
matches, took that build under 4 seconds each, and were now cancelled after 15.

**Cause.** The limit is no longer applied below the join, so every row is joined. Here the coordinator does that, beside the table that it holds whole.

**Fix.** If the sort reads only the preserved side, that side is first cut to the rows that have the sort keys of its first rows
(`planning/joins/top_rows.rs`). Rows that tie stay, so pages cannot overlap again.

**Cost.** That side is read twice. So it is done only if the side would be held whole, or the join is expected to multiply its rows by 8.
A key that is a float or an expression is not cut by, and the index cannot foresee many matches of a text key.
