# 331. A refresh from the keys that changed

## The problem

A refresh merged, stored and evaluated all of a partition's state. [Entry 144](144-what-a-refresh-costs.md) saw two obstacles: any chunk touches every page, and a group outside the leaders may overtake them.

## The design

Touching a page is cheap if only its hashes are read. The new slices are merged into one run, whose hashes are looked up in the old runs, sixteen at a time. That gives the state of
just those keys, before and after. The old runs stay as they are, until four of one size can be merged.

| Query | Its new partial result | It is read whole if |
| --- | --- | --- |
| A grouping of a grouping, or a large distinct count | The old outer state, less what the keys gave before, plus what they give now. Sums are exact, so nothing drifts. | the outer calls are not all counts and sums, or an infinite sum is taken back |
| The same, by a sampled id | Whole keys do not change, heavy hitters are always looked up, and partial keys are as above. | another level has become whole |
| A top k | The best of the changed keys and the old leaders. While the whole levels are the same, no other group's estimate moves. | the new k-th is behind the old one, the table has no sample, or a receipt is wanted |

A cut that changes over a quarter of the keys is read whole too.

## Figures

30 million rows on one node of two threads, with a costly filter and `every` at 20 ms, so that a job has 30 to 40 refreshes. One build with a switch, one run each. Times are the evaluating threads' CPU, with their merges.

| Query | Refreshes: whole; from changes | Seconds in all | A partition's mean in the job's second half, ms |
| --- | --- | --- | --- |
| Shipments by their number of scans | 41; 40 | 12.4; 3.7 | 189; 54 |
| `transit_by_service` | 28; 35 | 25.5; 8.7 | 616; 131 |
| The heaviest shipments | 30; 31 | 24.3; 11.7 | 488; 228 |
| Distinct shipments by service | 32; 40 | 15.2; 4.6 | 346; 65 |

With only 12 to 16 refreshes the gain was about a quarter, and none for `transit_by_service` or `top_customers`: each cut then changed over a quarter of the keys.

In other runs, 247 such partial results were also computed from the whole state. **All had the same bytes.** The tests make that comparison without a sample, and through receipts.

## What it costs

A key may be in several runs. The state had up to 1.8 times its merged rows, where it had been merged at every refresh. At twice, it is merged.

## What is left

- The hashes of all the state are still scanned, and a spilled page is decoded to get at them.
- A distinct count that is kept as one list for each group, such as `customers_by_depot`, changes every group at each cut. Its lists are copied whole, and with a sample of ids each value is hashed again.
- Queries in stages, and `HAVING` without a top k, are always read whole.
