# `range` of dates loses its last step

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_a_range_has_every_step_before_its_stop`, `tests/sql/test_everyday_values.py::test_a_report_by_weeks_counts_every_scan`, `tests/sql/test_whole_text.py::test_a_range_of_dates_has_its_last_step`

**How it showed.** Weeks from 1 to 20 January lacked the 15th.

**Cause.** DataFusion leaves out the stop by subtracting a whole step from it.

**Fix.** A `range` of dates is our own series of timestamps, cast back to dates.

**Cost.** A stored continuous query keeps the old meaning, and says so.
