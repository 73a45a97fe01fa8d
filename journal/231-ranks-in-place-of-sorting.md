# 231. Large state: ranks in place of sorting

`top_customers` took 1.38 times the best peer's CPU. Its profile had 35% in the first grouping, 27% in merges, 10% in copying pages as they were cut up, and
5% in ranking groups for the top k. It now takes [0.91 to 1.04](230-what-early-answers-add.md#beside-the-peers). **The goal of 0.6 is missed.**

In the setting of [230](230-what-early-answers-add.md), with a sample of 1/28, the builds took turns five times. CPU ns a row, median and range:

| | Old | New |
| --- | --- | --- |
| `top_customers` | 56 (55 to 58) | 35 (30 to 36) |
| The same with `--blocking` | 34 (34 to 35) | 21 (19 to 23) |
| `transit_by_service`, whose worst run pays for fresh memory | 97 (80 to 237) | 62 (52 to 141) |
| `customers_by_depot` | 17 (16 to 18) | 16 (14 to 16) |

## The first attempt: fewer passes

**Rows are put in order by a bitmap.** Each hash sets one of 17 to 32 bits for each row, and its rank among the set bits is its group. Only the few percent
of rows that share a bit with another key are sorted. That is four passes with no unpredictable branch. It replaced the radix sort, its repairs and, for numbers, the cache of recent
keys, in both the first grouping and merges. It had no switch, so its gain by itself is not known. It needs an instruction that counts bits: with none, `top_customers` takes 35% more.

The others were each switched off in one running node. CPU seconds, with the default sample:

| Switched off | `top_customers`: 1.05 | Eight top-k queries: 3.60 | `transit_by_service`: 2.69 |
| --- | --- | --- | --- |
| **A page's pieces share its memory**, while half of the memory for pages is free. The first piece is charged for all, and is spilled last. | 1.26 | 4.22 | 2.87 |
| A top k drops rows that are behind its k-th so far | 1.17 | | |
| A merge prefetches its next piece | 1.09 | 3.60 | 2.82 |
| Exact float sums are merged in fixed cells | | 3.75 | |

Only the first is clear of the noise.

## The second attempt: smaller merges

| Change | `top_customers`, 35 ns | `transit_by_service`, 62 ns | |
| --- | --- | --- | --- |
| Windows of 700 KiB in place of 2 MiB, to fit the second cache | 33 | 67 | Not kept |
| Merging only when runs would shrink to a quarter, not a half | 34 | 64 | Not kept |

Observations are now merged by the rank of their group and number, with no sort for each group. **That gained nothing**: 8% of the top-k queries before, and 9% of a smaller total
after. Its hot instructions are the first read of each input and the first write of the output. The cost is the bytes: 64 or more for each group and level, beside 36 of state.

## What is left

- With `--blocking`, `top_customers` takes six tenths of the CPU, which would be about the goal. The rest is what its estimates cost: moments for every customer in every level, and
  a merge and an evaluation of all the state at each refresh. Only the few thousand largest groups ever get an interval.
- **A table that lasts across chunks was again not built.** The prototype took 28 ns with separate columns like ours, and `--blocking` is now below that. Its 10 ns needs
  the state inline, and so a second form of every aggregate.
