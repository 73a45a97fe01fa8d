# Totals that are no exact sum count with no warning, and the empty row above totals counts

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in no release
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_csv_footers.py::test_a_total_that_is_no_sum_has_a_warning_until_the_option_confirms_it`, `tests/sql/test_csv_footers.py::test_the_empty_row_above_totals_is_left_out_with_them`

**How it showed.** `Total,100` below three rounded shares of 33 was a record, without the warning that `6bb287f8` gives. Under `--keep-totals=false`, the empty
row above the totals was a record.

**Cause.** [The refusal](tables-total-line-counts.md) replaced the warning, but covers fewer files. The footer began only at the totals.

**Fix.** What is not refused has the warning again. The footer begins at the empty rows.
