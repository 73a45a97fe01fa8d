# Without a sample, an hour is called exact while an unread block holds some of it

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of folders and estimates
- **Tests:** `tests/sql/test_hostile_estimates.py::test_an_hour_is_not_called_exact_while_an_unread_block_may_hold_it`

**How it showed.** Intervals of no width said 5,000 for 8,334.

**Cause.** A block was put only in the strata that 64 probes between its bounds hit. (By reading.)

**Tried.** Nothing yet.
