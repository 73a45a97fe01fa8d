# 92. Two ways to finish, and what coverage counts

A job that has read the sample must still reach the exact answer. It can **leave the sampled rows out** of the table's own
blocks, or treat the sample as a side channel for estimates and **scan those rows again**. Entry 75 chose the first on
paper. Both have now been built and timed.

The rescan is `2ea13d6`, and `98f030a` removed it. A sample's chunk there yields only the estimator's observations, with an
empty state, and the table's own blocks are mapped whole. It was a switch for single-stage counts, sums, means and
variances, which is enough to time it.

## The cost

150 million rows, a sample of 1/9, two nodes on a quiet machine of eight cores for each layout. The two ways took turns
for three rounds, and each query was timed on its third run, so from the cache of columns. Every answer equalled DuckDB's.
These are the nodes' processor seconds for the exact answer: the median, and the worst in brackets.

| | No sample | Leave out | Rescan |
| --- | --- | --- | --- |
| `late_by_depot`, `compacted` | 0.47 (0.60) | 0.52 (0.64) | 0.55 (0.57) |
| `late_by_depot`, `in_order` | 0.64 (0.77) | 0.70 (0.87) | 0.72 (0.76) |
| `late_by_region_day`, `compacted` | 0.67 (0.73) | 0.71 (0.82) | 0.70 (0.71) |
| `late_by_region_day`, `in_order` | 0.72 (0.73) | 0.77 (0.92) | 0.72 (0.75) |
| `storm_week`, `compacted` | 0.50 (0.55) | 0.69 (0.96) | 0.62 (0.65) |
| `storm_week`, `in_order` | 0.75 (0.78) | 0.93 (1.13) | 0.77 (0.79) |
| `top_customers`, `compacted` | 7.6 (7.9) | 11.2 (11.2) | 10.4 (10.7) |
| `top_customers`, `in_order` | 8.8 (9.3) | 12.8 (13.6) | 13.1 (13.3) |

The worst runs in the first two columns are nearly all from the first round, straight after the sample was built.

Where a query has a filter of its own, leaving rows out is one more bitmap to join, and the two ways cost the same. Where
it has none, as in most blocks of `storm_week`, the columns must be copied just to drop the sampled rows, and **the rescan
is 10 to 17% cheaper**. The message of `98f030a`, that it is no quicker, was written from noisier runs and is too strong.
Neither way helps `top_customers`, whose cost is in [its moments](93-the-cost-of-a-rush.md).

## What each can promise

| | Leave out | Rescan |
| --- | --- | --- |
| Every record counts once in the exact answer | Yes, if the sample is a true copy, so every read checks a checksum | Yes, whatever is in the sample |
| An early answer is the query's result over whole chunks, and a receipt can recompute it | Yes | No: a row may be in two chunks |
| Coverage is a share of the table's rows | Yes | No: the chunks add up to 111% |
| Minima, distinct counts and users' programs show something from the sample | Yes | Only with a second state |
| A lost sample | Its blocks are drawn again, slowly | Can simply be dropped |

The rescan is the safer design for the exact answer, and a little cheaper. But it breaks the second promise, that an early
answer never holds a record twice, so leaving out stays.

## A wrong guess: that coverage could count whole blocks

A block of a low level spans an eighth of the table. For a question about one day it was counted whole, although most of
its rows come from blocks that the query skips, and were masked. So the first estimate's coverage was up to 3.9 times the
share of the query's rows that had been read. The estimate was right, because it is scaled by the level's share. But a
checker that scales the receipt by the coverage, and allows a factor of two, rejected **9 of 36** ordinary questions on
600 million `compacted` rows.

A sample's block now weighs only its rows from needed blocks, and a receipt lists the others as skipped (`13044d5`). None
of the same 36 is rejected. That check can still reject a right estimate in two cases, since neither is a uniform scaling:

- The filter picks mostly [extreme rows](85-the-level-of-extreme-rows.md), which are all read first. The count is then
  nearly exact at 1% coverage.
- The matching rows lie in a few of the needed blocks, and the cut has reached the table's own blocks but not those.
