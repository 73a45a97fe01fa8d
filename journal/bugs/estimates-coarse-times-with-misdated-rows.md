# Without a sample, a few misdated rows double an estimate by month, and make a stop by `t > x` wrong

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_what_estimates_overlook.py::test_a_coarse_key_of_time_allows_for_misdated_rows`

**How it showed.** A log of 1.2 million rows has 60 dated 1970 or 2100. Its one month was put at 1.74 to 2.49 million rows. Grouped by `t > '2026-12-10'`, a job
stopped at 345,250 ± 707 for 359,986.

**Cause.** Probes of the misdated blocks found months that have no rows. The plan read those blocks first for the sake of those months, so the real month's
sample had far too many of them. And with only two strata, no block enclosed one, so none was [loose](estimates-hour-is-exact-too-soon.md).

**Fix.** A loose block is not brought forward. A block that straddles strata is also loose if it lasts 64 times as long as the median block, and 64 others start within it.

**Cost.** Planning a query by time also looks for loose blocks, which sorts the blocks' lower bounds.
