# The remainder of a median still has an interval that means nothing

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](estimates-remainder-has-a-false-interval.md)
- **Tests:** `tests/sql/test_wrapping_intervals.py::test_the_remainder_of_a_median_has_no_interval`

**How it showed.** While a median was known to within some hundreds, `median(v) % 60` had intervals with arbitrary ends, and 19 of 25 held. Of those of
`median(v) * 1000 % 10`, 6 of 15 held. `1e10 + count(*) % 1000` keeps such intervals too. The build before the fix does the same.

**Cause.** A percentile's expression is evaluated only at the ends of its margin. For other calls, a step of under a millionth of the value is taken for rounding.

**Tried.** Nothing, for lack of time. The same trial points should serve for a percentile.
