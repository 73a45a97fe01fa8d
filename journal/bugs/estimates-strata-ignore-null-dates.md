# Without a sample, estimates by day ignore rows with no date, and stop without their group

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_hostile_estimates.py::test_days_from_blocks_leave_room_for_rows_with_no_date`

**How it showed.** Three days were 400,000 ± 11 for 380,020.

**Cause.** Strata ignore the index's counts of NULLs. (By reading.)

**Tried.** Nothing yet.
