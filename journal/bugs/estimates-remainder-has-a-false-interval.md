# A remainder or a sine of an estimate has an interval that means nothing

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL
- **Tests:** `tests/sql/test_wrapping_intervals.py`

**How it showed.** While a count was known to within 2,500, `count(*) % 1000` had intervals such as 13 to 913, with arbitrary ends.

**Cause.** An expression was evaluated only at the ends of each margin. That shows one turn or pole, but not a function that wraps around.

**Fix.** Each call is also moved alone through eleven points of its margin. If the expression changes direction more than once, the cell has no interval,
and says why. Percentiles are widened by other code, which has not been changed or tried with a remainder.

**Cost.** Eleven more evaluations of each shown column for each of its calls. It has not been measured.

**Attacked.** A tester ran 41 expressions with four seeds, on the builds before and after. Ratios, shares, differences and rounded means kept all their intervals, and
remainders of counts, sums and means lost their false ones. [That of a median keeps its own](estimates-remainder-of-a-median.md), as does a remainder that is added to a far larger number.
