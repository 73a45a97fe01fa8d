# The remainder of a median still has an interval that means nothing

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](estimates-remainder-has-a-false-interval.md)
- **Tests:** `tests/sql/test_wrapping_intervals.py::test_the_remainder_of_a_median_has_no_interval`, `tests/sql/test_wrapping_intervals.py::test_intervals_of_remainders_and_sines_hold_or_are_left_out`

**How it showed.** While a median was known to within some hundreds, `median(v) % 60` had intervals with arbitrary ends, and 19 of 25 held. Of those of
`median(v) * 1000 % 10`, 6 of 15 held. `1e10 + count(*) % 1000` keeps such intervals too. The build before the fix does the same.

**Cause.** A percentile's expression is evaluated only at the ends of its margin. For other calls, a step of under a millionth of the value is taken for rounding.

**Fix.** A percentile too is moved through eleven points between its limits, and the cell has no interval if the expression turns there (`trials.rs`).
A step is taken for rounding only if it is also under a thousandth of the interval's width, or within the rounding of doubles.

**Cost.** Eleven more evaluations of each shown column for each of its percentiles. It has not been measured.

**Attacked.** A tester compared the intervals of 31 expressions with the build before, in four jobs on one sample. Remainders and sines of a median
have none now, and every expression that does not turn has kept its own.
