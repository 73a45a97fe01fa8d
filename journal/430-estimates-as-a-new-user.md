# 430. Estimates, as a new user

Twenty-one new questions on 50 million rows found gaps that the everyday statements had not. This entry has their mends, and then every figure for estimates.
All runs shared four cores, on a machine at a load of 100 to 370, so they count rows and CPU time.

## What did not hold

| Gap | Options | Chosen |
| --- | --- | --- |
| `depots LEFT JOIN scans` was not even scaled | Carry sampling units through the join in stages; aggregate by the join's key and roll up; join the matched groups to those of the dimension alone | The last. A roll-up would round sums of floats, and has no percentiles. In stages, a depot's padded row comes and goes with the sample. |
| A join of groups to a dimension had intervals only if the dimension was in their order | | The replicates are now put in the answer's order. |
| A lone `max` had no interval | Let the estimator work with no row count; add a hidden count | The count. Without one, nothing says what group the sample could lack. |
| A lone distinct count froze, and on a large table so did a grouped one | See below | |
| A parcel that was seen once had a count of 16 | Never scale a group of one row; use the parcels' own sample | That sample. The other would bias sums of groups, and still show 32 for two rows. |
| A depot's room for unseen rows stayed after its last block | | It goes once the index and the sample agree that no row is left. |

Both rewrites share the flag of merged aggregates, so the stored format is the same. Of 92 random outer joins that were rewritten, all had the right rows, but 20 had another order than
with `--blocking`, since the groups were sorted by their keys. They are now sorted by the answer's columns, and none differs.

The review found two more faults in that rewrite. The coordinator joins the groups and cannot spill them, so the top ten of 2 million customers ran out of memory on nodes of 512 MiB, where stages took 2 s.
And the order still differed from `--blocking` under a later join, union, `unnest` or `PARTITION BY`. Those queries, and any that may have over 100,000 groups, are now left as written.

**Distinct counts** run as two aggregates, so each inner group must say whether it is retired. Observing that, as other aggregates do, took 2.5 times the CPU. A set is not changed by a repeat, so a
block now gives its sampled rows again, and each group counts the blocks that showed it. A receipt could not follow that, and with 7 million keys it still doubles the cost. So neither narrows: the limit is 4 million, or none with `--until-error`.

| CPU seconds to the exact answer, on 40 million rows: the last two of four runs | Before | After |
| --- | --- | --- |
| Scans for each depot, by an outer join | 4.07, 4.00 | 0.14, 0.14 |
| A maximum by service | 0.22, 0.22 | 0.23, 0.27 |
| The five dearest parcels | 2.93, 3.18 | 3.10, 3.01 |
| A million distinct customers | 0.54, 0.45 | 0.66, 0.72 |
| 7 million distinct parcels, without the limit | 1.11, 1.02 | 2.45, 1.89 |

The outer join's intervals held 97.6% and 98.8% of the time, first and last, over 20 samples. Distinct counts held 96.7% and 99.1% on two tables, over 80, and narrowed to 0.46 and 0.60. The first table's first 20 samples had given 92.8%.

**Taking the room away failed the gate at first:** 6.6% of intervals were far off. A finished group's deviation still had Bessel's correction for its few sampled rows, which the room had hidden. A group with no active row now has its values so far.

## Rows until usable

`make bench NAME=usable-rows` now runs to its end, on 5 million rows, and prints each question as it goes. The full sizes did not fit on the disk, so these are **calculated**.
Each of 400 questions' need was extrapolated from its real widths on 12 million sampled rows, with the 18 hardest measured again without a filter. Its forecast is the real planner's. Each was given 40 time ranges.

| Million rows: p99; the most | 0.6 billion | 2.4 billion | Sampled rows that a job takes at 2.4 billion, on average |
| --- | --- | --- | --- |
| Before | 51; 504 | 70; 929 | 34 |
| Rounding the forecast up to a level | 49; 504 | 70; 929 | 35 |
| Every level, always | 47; 150 | 69; 210 | 137 |
| A sample with no steps | 33; 98 | 45; 112 | |

**So 60 million should hold at 0.6 billion, and be missed at 2.4,** where 1.2% of questions read more. The five hardest are deviations of weight under one to two filters, which need 47 to 118 million rows. Levels that double make that up to twice as many.

Two attempts were built, for the questions that fall short of their levels and then read much of the table. Neither moves the p99:

- A scan of over 67 million rows rounds its forecast up. That takes those questions from 0.49% to 0.33%. A top-k's forecast has the least to spare.
- The worst were deviations by size class, with forecasts 8 and 12 times too low. Light parcels hardly vary, but their room reaches to the heaviest. The forecast now compares the narrowest group with the whole.
  On 40 million rows the easier of the two then took every level, where it had taken under half of the sample's blocks.

What would meet the goal is levels that grow by √2, which is a new stored format.

## Widths

`make bench NAME=narrowing`, with a sample of 1/28 and 20 questions. Each row has other questions.

| Layout, million rows | The median cell at 50%; 90% | The median question | Held |
| --- | --- | --- | --- |
| `by_depot`, 100, before | 0.34; 0.16 | 0.74; 0.33 | 97.5% |
| The same, after | 0.00; 0.00 | 0.73; 0.32 | 98.3% |
| `by_depot`, 40 | 0.00; 0.00 | 0.76; 0.31 | 97.7% |
| `compacted`, 40 | 0.79; 0.39 | 0.76; 0.36 | 96.2% |
| `in_order`, 40 | 0.79; 0.42 | 0.75; 0.37 | 97.3% |
| `bad_clocks`, 40 | 0.76; 0.40 | 0.74; 0.36 | 98.7% |
| `incidents`, 40 | 0.76; 0.39 | 0.75; 0.37 | 98.5% |

The zeros flatter: most cells are small depots, which are read first. So the benchmark now gives the median question too. The old build met the goal on these questions, so [its 0.51](351-more-kinds-of-interval.md) was not reproduced.

## Every figure

| | Goal | Now | From |
| --- | --- | --- | --- |
| Width at 50% and 90%, on the worst layout | 0.9; 0.45 | 0.79; 0.42 | above |
| p99 million rows until usable, at 0.6 and 2.4 billion | 60 | 49; **70**, both calculated | above |
| `transit_by_service`; `customers_by_depot` usable at | 2%; 40% | 0.7%; 11% | [351](351-more-kinds-of-interval.md), on `compacted` |
| Blocks for the median customer | 2% | 0.7% | [242](242-lists-of-blocks.md), on `compacted` |
| Everyday statements with intervals before half | 16 of 20 | 17, and some rows of the z-scores | run again here |
| `late_by_depot` with no sample, usable at | 25% | 10% to 15% | [350](350-a-census-of-the-keys.md) |
| Samples and lists at 30 TB | 12% | 9.0%; 11.4% for 2 trillion rows, calculated | 351 |

A rush's CPU against `--blocking` was not measured here.

These still have no intervals: a second id's distinct count beside the first, a share of distinct counts, and `count(*)` of an outer join by coarser keys than the join's. A union of one table with itself samples blocks.
