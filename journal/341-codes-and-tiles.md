# 341. Sixteen-bit codes, and what a job and a chunk cost

After [230](230-what-early-answers-add.md) no function had over 5% of a rush. A profile by callers showed more: 41% was in grouping, and half of that only prepared
for the sums. Codes were widened to 32 bits, counted, renumbered into the page's order, and copied for each mask. Each pass wrote half a megabyte.

Now the keys' own 16-bit codes index the totals, and only the totals are put in order. NULLs, filters and retired rows are one mask, applied to 1,024 codes at a time.
Moments keep the old list of groups, since the order of their additions must not depend on an encoding.

## Each change by itself

One node of six threads, on a shared machine whose load was 90 to 770 on 32 cores. The *small rush* is 72 questions, none a top k, on 60 million `compacted` rows with a sample of 1/28.
The orders are 30 million, with one of 1/8. Each change was switched off in one running node, in turn. CPU seconds, median and range of three. Every answer equalled the old build's.

| Switched off | Small rush: 9.3 (8.6 to 10.8) | Orders: 13.5 (12.4 to 14.6) |
| --- | --- | --- |
| **Groups by 16-bit codes** | 11.8 (11.3 to 12.6) | 14.9 (14.8 to 15.9) |
| Testing a range of a sorted dictionary's codes, in place of a look-up | 10.8 (9.7 to 10.9) | |
| Counting a tile's few codes by vector comparisons | 10.4 (10.2 to 11.2) | |
| One `stat` for a cached block, in place of opening its file | 10.3 (9.6 to 10.4) | |
| Functions of times, once for each day, hour or minute | 10.3 (10.2 to 11.0) | |
| Exact squares in limbs, by a fused multiply-add | 10.1 (10.0 to 11.0) | |
| Our own expansion of dictionaries | | 13.6 (12.2 to 15.9) |

**Only the first is clear of the noise.** In the profiles, functions of times fell from 4.9% to 1.2%, squares from 6.2% to 1.9%, and opening files from 3.1% to 1.1%.
A vector comparison of two columns took `late_by_depot` from 0.218 to 0.212. Two changes were not timed: hashing ranks by vectors, and keeping a block of several batches packed for its filter.

Old and new builds in turn: the small rush went from 12.6 and 14.2 to 9.4 and 10.3, and the orders from 16.5 and 17.8 to 13.0 and 13.9. `late_by_depot` went from 0.250 to 0.212, at the median of 20.

## Tried and removed

All three are in `845a6d21`.

| | With | Without |
| --- | --- | --- |
| Prefetching the next tile, a second time; small rush | 9.6 | 9.4 |
| Summing a tile of one group in registers; small rush | 9.6 | 9.2 |
| Decimals of a narrow range as a dictionary, at an eighth of the bytes; orders | 13.5 | 13.4 |

## What is left

The shares are of the new small rush's profile, grouped by judgement.

| Cost | Share | What it is |
| --- | --- | --- |
| For a row | about 55%: 2.5 ns | Unpacking, filters, sums and retiring. A fused prototype took 3 ns for the whole rush, so this is near its roofline. |
| For a chunk | about 20%: 110 µs | Adding and merging a tiny page, the worker's step, cache look-ups, dictionaries' entries |
| For a job | about 25%: 33 ms | Planning twice, eight writes of its state, and three estimates. A job with no chunks took the old build 17 ms. |

- A usable estimate rests on about a million rows, so 17 ms is already over the goal of 15 ns a row. On the orders, the old build's way there was about 39% mapping, 21% planning and 26% network threads and metadata.
  No kernel can reach that goal. Planning once, and fewer writes, are next.
- A first read is about half zstd, which the peers pay too. The same build took 32 ns a row, against a floor of 18.

## Beside the peers

One run of `peers` for each table, and one of `cost`, on eight cores at a load of 20 to 90. No quiet machine was free. The build was `9089397c`, with two switches compiled in and left on.
Every answer was right. The old build was not run at this size, so part of the gain over [230](230-what-early-answers-add.md#beside-the-peers) is the larger table's.

| CPU over the best peer's | 150 million scans | 20 million orders | Goal |
| --- | --- | --- | --- |
| 80 queries, warm | 0.36 | **0.83** | 0.4 |
| The same, on 4 GiB; with no cache on disk | 0.23; 0.21 | **0.43; 0.40** | 0.25 |
| The main query, warm | **0.34**: 0.44, then 0.23 | **0.92** | 0.25 |
| Its first read, on 1 GiB | **0.95** | **0.93** | 0.9 |
| The same after a large job, over warm | 0.66, or 0.97 of the better warm try | | 1.2 |
| The cache's bytes a row | 14.8 | 14.4 | 18 |
| 80 queries, over `--blocking` | **1.56** | **1.27** | 1.15 |
| To a usable estimate, ns a row | **24.6** | **27.0** | 15 |

- **The ratio to `--blocking` is worse than the 1.34 to 1.41 of 230.** Quicker kernels probably shrank the part that both share. That was not profiled.
- **`customers_by_depot` took 47 and then 27 ns a row, where 230 had 23,** and `transit_by_service` 209 and then 66. First tries pay for fresh memory. This build also narrows
  distinct counts after the sample. The causes were not separated.
- Review then ran the released build and the merged one in turn on `customers_by_depot`: 40 million rows, a sample of 1/28, six threads, at a load of about 250. **It found no regression.**
  The first tries took 96 and 102 ns a row. The medians of the next five were 28.5 (21 to 33) and 24.5 (23 to 32), and of six with `--blocking`, 16.7 and 16.5.
