# Without a sample, an hour is called exact while an unread block holds some of it

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_hostile_estimates.py::test_an_hour_is_not_called_exact_while_an_unread_block_may_hold_it`, `tests/sql/test_untidy_times.py`

**How it showed.** Intervals of no width said 5,000 for 8,334.

**Cause.** A block was put only in the strata that 64 probes between its bounds hit.

**Fix.** A block is loose if its bounds enclose a stratum that no probe of it hit, or one that other blocks fill. While it is unread, each stratum within its bounds
is incomplete and has room for it. See [entry 650](../650-room-for-what-estimates-lack.md).

**Cost.** One more pass over the blocks' bounds for each job. A log with many loose blocks has intervals about as wide as an unsorted one.
