# A union's estimate counts a later branch's renamed files twice, and stops

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_hostile_estimates.py::test_a_union_does_not_stop_on_renamed_files_counted_twice`

**How it showed.** It stopped at 28.0 million for 24.

**Cause.** Lost files were refused only in the first sampled table.

**Fix.** The planner refuses a scan whose further branches need a lost file, so no estimate is made.

**Cost.** None: the exact answer failed already.
