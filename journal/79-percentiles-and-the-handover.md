# 79. Intervals for percentiles, the handover attacked, and what the estimator can lose

## Percentiles

An early median was the median of whatever had been read. With a sample that is worse than it sounds: part of a level is one
stretch of the table, and the table's own blocks soon outweigh the sample. The exact state, a list of values with counts,
cannot be taken apart again into what came from where.

| Option | Why it was or was not taken |
| --- | --- |
| A quantile sketch for each level | Bounded, but its error adds to the sample's, and the usual ones depend on the order of merges, which a page must not. Not built. |
| Counts below some fixed thresholds, as more measures | Nobody knows the thresholds before the job has run. Not built. |
| A level on every entry of the exact list | It makes every exact percentile wider and slower. Not built. |
| **A second list, of just the sampled values and their levels** | Taken. It is empty for the table's own blocks, and the existing merge serves. |

The interval is Woodruff's: a binomial interval for the share of values below the percentile, read back through the sampled
distribution. Copies of one row, or the rows of one sampled key, count as one draw. Rows that are not scaled up weigh one.

I first kept every sampled value. With a sample of one row in two, a median of ten million distinct values in one group then passed
the limit on a group's memory. A list now drops the levels above those that give it 250,000 values.

**The textbook interval fails the gate on tied values.** The median of a die lies on the step from 3 to 4. An interval of "3 to
3" misses no more often than it may, but every miss is infinitely many half-widths. So an interval now takes in the 99.9% limit
wherever that lies further off than the interval is wide, which on continuous values it seldom does.

160,000 rows, 60 samples, the median and the 99th percentile; the range over five levels (`tests::rows::percentiles`):

| Values | Held, % | Far off, % |
| --- | --- | --- |
| Sorted | 95.8 to 98.7 | 0 |
| Pareto 0.5, sorted by the key | 95.5 to 98.3 | 0 |
| A ratio of two percentiles; a median plus a mean | 97.0 to 99.7 | 0 |
| Dice, without the rule for ties | 98.4 to 99.1 | up to 1.6 |
| Dice | 99.1 to 100 | 0 |
| A wide gap at the median | 99.6 to 100 | 0 |

A percentile of over 8 million distinct values is sorted in stages, and has no list. Carrying levels through the count, sort and
join would have put the estimator into three more operators. Instead one more stage aggregates the rows of the five lowest
levels, which do fit in a list, and the sorting stages run only for the exact answer. The price is that such an estimate stops
improving at 2 to 4 million rows, and that a job with receipts cannot have it.

## Do estimates get worse when the table's own blocks begin?

16 million rows in each of the five layouts, a sample of 1/32, three samples each; totals and rates by depot, by service and by
day, with one reducer and with eight. Each of 479 later estimates was set against that of the whole sample.

- In all 30 cases, 94.0% to 100% of the intervals held, and at most 0.02% were far off.
- An answer's root mean square error was never over 1.04 times the sample's, and no answer's median interval widened by 30%
  from one estimate to the next. So partitions that decide for themselves did no harm. They hand over more often: on
  `incidents`, 9 of 12 estimates by depot with eight reducers, against 1 of 16 with one.
- **Some cells did get worse.** In the smallest depots, 56 cells lost their interval and 14 grew over a tenth wider, of the 70,000 in
  the five cases where blocks often took over. The handover asks for nine cells in ten, and this is its price. It was left.

On `compacted` and `by_depot` the estimate by depot stays frozen until the end. The blocks that have been read are known exactly,
so only the others need estimating. That narrows an interval by `sqrt(1 - coverage)`: to 0.87 at a quarter, and 0.71 at a half.
But every block of the table would have to aggregate its sampled rows too, with their moments, to take them out of the
sample's. That slows every exact answer, to gain little until the job is nearly over, so it was not built.

### An incident that the rows can hardly see

Those layouts' incidents either show in the index or are large. A later review made one that is neither: one block in 250 has a
rate of 95% among rates of 5%, which moves the total by about three standard errors of a 1/64 sample. Half the time the blocks
that had missed it seemed to agree with the rows, and took over with intervals far narrower than their error. A test can only
rule out a shift that it has the power to see, so the blocks' intervals now allow, in quadrature, for twice the rows' margin over
all the groups together. That is a tenth of the rows' width for 500 groups, and all of it for four, which therefore seldom hand over.

Two million rows, 12 groups, 20 samples; the share held in the first estimate past 15%, and in the last:

| Query | Before, % | After, % |
| --- | --- | --- |
| The rate | 85.4, 86.7 | 98.3, 95.6 |
| The rate, sampled by a key, on two reducers | 78.3, 88.3 | 99.2, 99.0 |
| A count and a mean of the flagged rows | 84.6, 90.2 | 99.0, 97.3 |
| A sum with three blocks sixfold, sampled by a key | 92.3, 94.6; 5% and 2.5% far off | 92.3, 97.3; none far off |

Never handing over would be as honest, but would leave a query that outruns its sample unusable until the end, even on a well mixed
table. That is now the price for a query of a few groups. How much later others become usable was not measured.

### A count of all rows

A plain `count(*)` now comes from the index. The job still scans, so that the final answer is counted like any other. Scaling
by the known size of the sample would have done the same for a count in any unfiltered query, but it changes every variance.

## What the sample makes needless

Nothing was found. `sql --table` and tables whose sample is not ready still estimate from blocks. Each heuristic was switched
off in turn, and the gate's cases that bear on it were run:

| Without | Result |
| --- | --- |
| The take-all stratum, and the scan's order | Three inflated blocks: 28% of first intervals hold, against 97% |
| Anomalies | 5% of blocks fourfold: 56% hold, against 99.8% |
| Tails | Pareto 0.5 never gets an interval |
| Selection bias | The top 10 of equals: 79% of all intervals hold, against 99.9% |
| Its one-sided form | The top 10 of 100 is usable at 300 blocks, against 200 |
| Successive differences | A drift is usable at 450 blocks, against 128 |
| Pooled variances | Days are usable at 200 blocks, against 96 |
| The typical skew | Bursts: 93.7% of first intervals hold, against 98.7%. The heavier tails were not run. |
| The allowance for an unlike block; the check that strata agree | No change in the three tests run for each |

The last two are a few lines each, and guard against intervals of no width and against a very ragged cut. They were kept,
because only some cases were run, and are the first to try removing with the whole suite.
