# Without a sample, estimates by day ignore rows with no date, and stop without their group

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_hostile_estimates.py::test_days_from_blocks_leave_room_for_rows_with_no_date`, `tests/sql/test_untidy_times.py`

**How it showed.** Three days were 400,000 ± 11 for 380,020.

**Cause.** Strata ignore the index's counts of NULLs.

**Fix.** A block gives its days only its rows that have a time, and the rest are a stratum of their own. If the index lacks those counts, the groups are
not taken to be known.

**Cost.** Files with no counts of NULLs, and zones of many blocks that have NULLs, stop only by the general rule for blocks.
