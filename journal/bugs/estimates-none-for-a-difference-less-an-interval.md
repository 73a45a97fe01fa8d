# `avg(epoch(b - a - grace))` has no interval from blocks, if `grace` may have months

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](sql-months-beside-a-difference.md)
- **Tests:** `tests/sql/test_unseen_rows.py::test_a_difference_of_times_less_an_interval_is_bounded`

**How it showed.** With `(SELECT INTERVAL 1 HOUR)` or `INTERVAL 1 MONTH` as `grace`, each estimate says that nothing bounds an unread row. The build
before the fix gives intervals. The exact answer is not affected.

**Cause.** The result is now an `INTERVAL`, and `analysis/interval_arithmetic.rs` had no bounds for its `epoch`.

**Fix.** An interval's range was already in seconds, with 28 to 31 days for a month, so `epoch` passes it on.

**Cost.** None.
