# A window with records is left out if a QUALIFY on its partition key removes them all

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](windows-left-out-for-having.md)
- **Tests:** `tests/streams/test_window_names.py::test_a_window_with_records_is_not_left_out_for_its_qualify`

**How it showed.** A count over such rows never said 0, and its window took no number.

**Cause.** As [with `HAVING`](windows-left-out-for-having.md), the optimiser turned the filter into a `WHERE`.

**Fix.** In a continuous query, no filter is pushed below a window function either.

**Cost.** Such a query holds the rows that it will drop.

**Attacked.** By running, with `TUMBLE` and `HOP`: a `QUALIFY` or an outer `WHERE` on the partition key, over records and over groups, and one on
`window_start`, each gave the right rows.
