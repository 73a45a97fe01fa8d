# The first rows of a sorted outer join can run out of memory, or take very long

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](sql-pages-of-an-outer-join-overlap.md)
- **Tests:** `tests/sql/test_row_order.py::test_the_first_rows_of_a_sorted_outer_join_need_little_memory`

**How it showed.** `notes LEFT JOIN (SELECT k, count(*) ... GROUP BY k) USING (k) ORDER BY id DESC LIMIT 2` ran out of 256 MiB with 120,000 rows of 500 bytes.
The build before the fix answers it up to 140,000, and fails from 160,000. Five such queries of 6 million rows, whose joins have no equality or many
matches, took that build under 4 seconds each, and were now cancelled after 15.

**Cause.** The limit is no longer applied below the join, so every row is joined. Here the coordinator does that, beside the table that it holds whole.
