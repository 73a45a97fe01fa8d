# Subtotals, and totals above a closing note, inflate a sum

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_csv_footers.py::test_totals_above_the_last_line_do_not_inflate_a_sum`

**How it showed.** Records that sum to 7 gave 21 with subtotals and a grand total, with a warning. With `Total,7` above `Printed on Monday,` they gave 14, with none.

**Cause.** [Only the last line](tables-total-line-counts.md) is compared with the sum of all the others.

**Fix.** Totals are also looked for above up to three lines of notes, and compared with the sum of the lines that are not called totals themselves. The table is then refused.
