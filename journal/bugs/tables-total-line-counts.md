# A CSV file's `Total` line doubles a sum, with a warning

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_a_line_of_totals_does_not_double_a_sum`, `tests/sql/test_csv_footers.py::test_a_line_of_totals_is_refused_until_the_option_says_what_it_is`

**How it showed.** 10, 20 and `Total,30` summed to 60.

**Cause.** The line is noticed, but is read as a record.

**Fix.** [The end of each file](../695-asking-about-doubtful-files.md#last-lines) is looked at, whether or not it is surveyed. If its last line is called a total and has the
sum of a column, the table is refused until `--keep-totals` says what that line is. A compressed file of over 4 MiB is not looked at.

**Cost.** One more read of 8 KiB for each new CSV file. A small compressed one is read whole.
