# Pages of a sorted outer join repeat some rows and miss others, if its `ORDER BY` has ties

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/sql/test_row_order.py::test_pages_of_a_sorted_join_neither_repeat_a_row_nor_miss_one`

**How it showed.** Ten pages of `SELECT t.id, w.name FROM t LEFT JOIN w USING (k) ORDER BY t.day LIMIT 10 OFFSET n` held only 61 different rows.
SQL allows that, but [the guide](../../docs/sql.md) promises a fixed order for ties, and inner joins, windows and unions keep to one.

**Cause.** DataFusion's `push_down_limit` copies the sort and its limit onto the side that the join preserves. The coordinator then joins
just those rows, and gives the unmatched ones last. The sort above leaves ties in that order, so the same unmatched rows end page after page.

**Fix.** A limit is pushed into a sort and no further.

**Cost.** An outer join under `ORDER BY … LIMIT` now joins all its rows before the first are chosen. On busy cores, equijoins took up to 4 times as long, or 13 with wide rows.
Range joins that had taken under 4 s were cancelled after 15, and [some now run out of memory](sql-top-rows-of-an-outer-join-need-it-whole.md).

**Attacked.** A tester compared 21 sorted joins of 6 million rows with DuckDB. All were right, and took up to about four times as long as before, on busy cores.
Others now [run out of memory, or take very long](sql-top-rows-of-an-outer-join-need-it-whole.md).
