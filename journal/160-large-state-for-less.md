# 160. Large state for less CPU

**The problem.** On 150 million rows, `top_customers`, `customers_by_depot` and `transit_by_service` took 88, 46 and 389 ns of
CPU a row: 1.6, 1.0 and 1.85 times the better of DuckDB and ClickHouse. The goal is 0.6 each. Prototypes with a fixed schema,
and no estimates, shuffle or spilling, took 10 to 28, 17 and 34 ns, which we take as the roofline.
`make bench NAME=peers` now makes that comparison.

## What was measured

40 million `compacted` rows from the cache, a sample of 1/28, one node of four threads, early answers on, and every answer checked.
The builds took turns on a machine with twice as much work as cores. Figures are CPU ns a row, for three runs in order; the first
pays for fresh memory. The old build is fully optimised. In the new ones `sql` and `node` are only lightly optimised.

| | `top_customers` | `customers_by_depot` | `transit_by_service` |
| --- | --- | --- | --- |
| Before | 108, 83, 79 | 36, 36, 34 | 321, 194, 168 |
| The first five changes below | 97, 62, 58 | 24, 22, 23 | 174, 105, 110 |
| With the sixth, the packed cache and the new scheduler | 97, 67, 67 | 24, 24, 21 | 110, 93, 102 |

The last run of `top_customers` in the last row gave four estimates, where the others' gave two. **These were not measured beside
the peers, nor at 150 million rows,** where `transit_by_service` shuffles three times as much for each row.

Each change's gain by itself is from its functions' samples in two profiles, so it is good to a few ns at best.

| Change | Gain, ns a row |
| --- | --- |
| **A slice for the same node is handed over.** It is merged once into a run that the reducer and the retained parcel share, and is encoded only once pages fill half their memory. | 14, 5 and 29: all of the encoding and decoding |
| **Distinct values are packed with their group** into one integer, and found by a bitmap or a radix sort. Pairs of over 44 bits still take a quicksort. | `customers_by_depot`: 19 to 8 |
| **Minima and maxima** track no empty groups unless there are NULLs, and short strings are copied 16 bytes at a time. | `transit_by_service`: 43 to 22 |
| **The alignment** numbers groups in one pass, finds collisions without a branch, and lists each group's sources only for states that ask. The first key's hash skips a constant. | `top_customers`: 11 to 6 in the first grouping, the sort aside |
| **Observations are merged** in the order of their pages, and counts that share a buffer still do after a copy. | `top_customers`: under 3, and unclear |
| **A direct-mapped cache of recent keys** spares the sort the repeats of frequent ones. | `top_customers`: 22 to 20 for the first grouping, within the noise |

A single-stage query may now have more than 200 reducers: one for each 256 MiB of forecast state, up to the threads or 2,000.
Only a unit test has checked that. A query in stages has no forecast, and keeps the cap.

## Wrong guesses

- That the cache of keys would halve the first grouping. The sort fell from 7 ns to 2, but the cache and the two passes that
  renumber its codes took nearly all of that back. They should be one pass.
- That the radix sort waited on its own stores. Alone, two passes over a block take 2.1 ns a row, or 3.9 with skewed keys, and
  computing eight places ahead changed that by a tenth. Plain unrolling gave 1.9 and 3.0. In the engine they took 7, presumably
  because their buffers are cold and fill the 1 MiB cache twice over.

## Not done

- **A table that lasts across a parcel's chunks** was not built. Each chunk still becomes a sorted page. The prototype took 28 ns with
  separate, growing columns like ours, and 10 only with state inline, which would be a second implementation of every aggregate.
  It is also what a refresh needs if it is to cost only what changed.
- `top_customers` is about twice its goal. What is left is the first grouping (30%), merges (27%), and estimates (26%), which
  evaluate and rank every group although only a hundred can be shown. A bound from the k-th best so far would skip most.
- `transit_by_service` is half merging, of pieces of some 300 rows from each of up to 128 runs. Another tenth is copying
  merged windows into pages, which slices of one allocation would spare.
- Stage outputs that are pulled by their own node are still encoded.
