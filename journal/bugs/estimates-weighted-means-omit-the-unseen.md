# A mean of weighted means, or a weight behind a threshold, has no room for a missing group

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_what_estimates_overlook.py::test_a_weight_that_does_not_grow_with_the_rows_has_room_too`

**How it showed.** `avg(mean * price) OVER ()` stopped at 99.9 ± 0.5 for 2,112. A sum of `CASE WHEN n > 1 THEN price END` also left out a group of two rows.

**Cause.** [The room for a missing group](estimates-weighted-groups-omit-the-unseen.md) grew only with its rows. For a sum it also had what a group of just one row adds.

**Fix.** Sums, means and deviations all have room for what a small group adds beyond its share by rows.

**Cost.** A mean of weighted means is wider by the bound of one whole group, and so seldom stops early.
