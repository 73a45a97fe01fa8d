# The bound on an unread row was too narrow for some expressions, and for a crowded compressed file

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](estimates-unread-rows.md)
- **Tests:** `tests/sql/test_true_bounds.py::test_three_rare_rows_do_not_leave_a_narrow_interval`, `tests/sql/test_true_bounds.py::test_a_giant_value_that_a_crowded_block_cannot_offer_is_still_allowed_for`

**How it showed.** With three rare rows in a million, intervals missed by 16 half-widths for
`avg(date_part('day', scan_time - promised_time))`, and by over 500 for `nanvl`, `nullif(1, x)` and a cast that rounds to a
`DECIMAL`. A giant value late in a compressed CSV file gave a miss of 161.

**Cause.** The days of a difference were bounded like those of a month. A function that was not understood was taken to be NULL if
an argument was. `nullif` excluded its first argument, if that was the constant. A cast to `DECIMAL` was taken not to round.
And a column's threshold for extreme rows served as its bound, though a block offers only so many rows to be kept.

**Fix.** Each expression has its true range, or none. A threshold is chosen only where every row beyond it was offered.

**Cost.** A column with a giant value that its block could not offer has no extreme rows, and so wide intervals.

**Attacked.** By running 85 more aggregates over three rare rows in half a million: NULLs in `CASE` and `least`, `try_cast`, powers,
remainders, rounding, parts of dates, outer joins, subqueries and unions. Three failed outright, and no interval was far off.
