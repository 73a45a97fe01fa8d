# The top rows of a sample are called `usable`

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `3d0ee349`
- **Found by:** a tester at the real ratio of data to machine
- **Tests:** `tests/sql/test_steps_above_groups.py::test_no_estimate_with_the_wrong_rows_is_usable`

**How it showed.** `ORDER BY charge DESC LIMIT 3` gave 831, 714 and 696 with `"usable": true`, for 1,237 three times.

**Cause.** An estimate was usable unless one of its computed columns objected, and this one has none.

**Fix.** [Each step must now say what bounds it](../850-a-verdict-needs-a-bound.md). An answer that shows no estimate does not.
