# `range` of dates loses its last step

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_a_range_has_every_step_before_its_stop`, `tests/sql/test_everyday_values.py::test_a_report_by_weeks_counts_every_scan`

**How it showed.** Weeks from 1 to 20 January lacked the 15th.

**Cause.** DataFusion leaves out the stop by subtracting a whole step from it. (By reading.)

**Tried.** Nothing yet.
