# Random queries

**The problem.** DataFusion supplies the planner and the functions, and the documents promise DuckDB's answers. Two wrong
answers were known. Hand-written tests only ask what their author thought of.

## How they are made

`tests/fuzz` expands a grammar of a few hundred forms over tables of NULLs, NaNs of both signs, extreme numbers and time
zones, in Parquet, CSV and JSON lines, and sends each query to a real cluster with random `maps`, `reducers`, `blocking`,
`small_rows` and `receipt`. DuckDB runs with its optimiser off. The shortest failures were short enough to need no shrinking.
An error from Firstlight alone counts as a refusal, and a fixed seed fails if over 8% of its queries go unconfirmed.

| Run | Queries | Wrong | Refused |
| --- | --- | --- | --- |
| Before the fixes (444 more were lost to a bad option) | 1,956 | 48 | 115 |
| After them, with what is now refused or documented taken out of the grammar | 4,800 | 1 | 40 |
| In stages too | 3,000 | 2 | 38 |
| New seeds after the last fix; 8,000 of them over nested sources | 20,000 | 0 | 208 |

The one was `split_part` with an empty separator, now documented. Of the two, one divided by a zero whose sign is open,
and one took an hour in the zone of `AT TIME ZONE` instead of UTC, now fixed. Nearly all refusals are a `sum` beyond
`BIGINT` or a subquery correlated by an inequality. A few are a planner's error, `No field named __correlated_sq_1...`,
for an `IN` whose subquery is correlated on the column that it selects. That is not fixed.

## What was wrong

| Wrong answer | Found by | Now |
| --- | --- | --- |
| A negative NaN compared low; `-0.0` did not join `0.0`, nor share its window | the grammar | Floats are made comparable where they are compared |
| A bare `USING` column of a `RIGHT JOIN` came from the left, and `*` took the table first in the alphabet | by hand; reading | Spelt out before planning |
| `INTERSECT ALL` and `EXCEPT ALL` did not count copies | the grammar | Refused |
| One NaN or huge value spoilt every later moving sum; a moving deviation could be NaN | both | Frames never subtract |
| Integers wrapped in windows, in joins of whole tables, and under `-` | known; the grammar | Errors |
| `FLOAT` against a decimal; `substr` from the end; `time_bucket` by months; `TRY_CAST('1.5' AS INT)` | the grammar | As in DuckDB |
| `HUGEINT // n`; a backslash in `LIKE`; `%f`; `IGNORE NULLS` inside the brackets was ignored | by hand; the grammar | As in DuckDB; the last is refused |

I expected the engine's own parts (pruning, exact sums, the exchange) to give some wrong answers. The only one was the
two zeros in its join index. The rest were in how SQL is given to DataFusion.

Floats could instead be made comparable where they are made. That would touch every scan and every sum of products, so
it was not tried. The guards go in after the optimiser, which would not see through them to a join's columns.

## Stopping on a tail that the index cannot bound

The gate's test had left out one failing case, and had gone from 40 seeds to 200 when another failed on the 40. Both
were answers stopped by `--until-error` on three groups with no bounds in the index. A job now does not stop while the
blocks read are skewed by more than 0.2, as they stay on a tail with no variance. Only that one threshold was tried.

| Stopped answers: held / wild, in percent | Before | After |
| --- | --- | --- |
| Pareto 1.2, 200 seeds | 92.9 / **4.8** | never stops |
| Pareto 1.5, the first 40 seeds | 98.8 / **1.2** | passes |
| Pareto 1.5, 200 seeds | 98.5 / 0.5 | 100 / 0.0 |

The median stop was the same with and without the rule on normal, exponential and lognormal amounts (sigma 1 and 1.5),
in 1, 3 and 40 groups. Every case must now pass on its first 40 seeds as well as on all 200. The intervals of Pareto 1.2
with no bounds are still near the edge: 0.9% are wild.
