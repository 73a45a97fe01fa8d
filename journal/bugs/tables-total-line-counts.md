# A CSV file's `Total` line doubles a sum, with a warning

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_a_line_of_totals_does_not_double_a_sum`

**How it showed.** 10, 20 and `Total,30` summed to 60.

**Cause.** The line is noticed, but is read as a record. (By reading.)

**Tried.** Nothing yet.
