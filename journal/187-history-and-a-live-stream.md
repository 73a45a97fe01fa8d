# 187. History and a live stream

Each analyst wrote the `UNION ALL` and its cut-over by hand. With 17 million live rows, which are 85 seconds of traffic, the union sampled blocks, never had a usable estimate, and read everything,
although both tables had a sample. The options that lost were weighed, not built.

## Where the two become one

| Option | Trouble |
| --- | --- |
| In storage: one index over both sets of files | They differ in their store, their checksums, their columns and who may delete them. The stream's side changes every second, and a hand-written union would gain nothing. |
| **In the planner: the name stands for the union, and a union uses its branches' samples** | Programs cannot read it, and are refused. |

The cut-over is in the table's definition, and so in the index that a job pins. Every node therefore expands the name alike, even if the cut-over is moved meanwhile.

## Samples of different shares

The estimator gives every row of a level one weight. A large history's levels may run from 1/2,000,000 to 1/28, and a young stream's from 1/72 to 1/9.

| Option | Trouble |
| --- | --- |
| A stratum for each branch | The least variance, but every observation and every formula for an interval gains a dimension. |
| Use only the shares that both have | 1/9 and 1/28 have none, and otherwise the first estimate would need 1/72 of the history. |
| Give the stream the history's design | Thousands of tiny files, and no help to other unions. |
| **Divide the coarser levels at random among the finer ones** | A block is read once for each level that it feeds: twice, except in the lowest level, which is small. |

A row's stored rank could decide its part, but then no part's weight is known until it has been read. A seeded shuffle gives exact counts. Its cut points are rounded at random, since
rounding down would bias a part of eight rows by 6%.

With shares of 1/90 and 1/25 and a heavy tail, 96.5% of 480 intervals held, over 20 pairs of seeds, and none was wild.

## What it gains

A late rate by service, until 5%, over 60 million rows of history and 12 million in a stream, in [the same runs](185-reading-through-a-log.md#costs) as the lakes'.

| | Read until usable | Wait, ms | CPU-s |
| --- | --- | --- | --- |
| By blocks, as before | 100% | 152, 148, 153 | 0.57, 0.56, 0.57 |
| From both samples | 0.7% | 67, 75, 60 | 0.26, 0.25, 0.24 |
| All 72 million in one folder | 0.7% | 67, 39, 40 | 0.15, 0.15, 0.16 |

By depot, the question outruns so small a sample in every case. Starting with both samples then costs the exact answer 0.80 to 0.87 CPU-s, against 0.69 to 0.74 by blocks.

## Left to do

- A receipt names stretches of rows, so a union that gives receipts still samples blocks. So does one with text, a sample of keys, or one table twice.
- Intervals do not narrow once the sparser sample is used up.
- `basis` is `blocks` while any row of the stream is outside its sample, which is nearly always, although those rows are read whole.
- The cut-over does not move by itself, and the stream's table keeps the rows from before it.
